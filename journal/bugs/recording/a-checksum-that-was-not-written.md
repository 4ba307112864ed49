# A checksum was not written, and nobody was told

**Found by:** a review of the commands, as a lead.

**How it showed.** `recording clip … > SHA256SUMS` exited 0 with that file on a full disk. A name with a line break gave a line that `sha256sum -c` could not read.

**Cause.** The write's error was dropped, the file was not synced, and the name was not escaped.

**Fix.** `clip` and `still` share one writer, which escapes, syncs, and fails with the checksum in its message.

**Tests.** `TestAChecksumThatCannotBeWrittenFailsTheCommand`, `TestAChecksumHoldsForAnyNameOfAFile`.

**Cost.** None.
