# A history was complete after its file had been replaced

**Found by** an independent test of the operator's tools. A backup was copied over a running relay's directory. After a restart the history lacked a viewing, and said that it was complete.

**Cause.** The relay appended to whatever file had that name, with a line that vouched for the whole past.

**Fix.** A file whose size or time is not as the relay left it is read again, merged, and written anew.

**Tests.** `TestAFileThatIsReplacedUnderItsRelayIsWrittenAnew`.
