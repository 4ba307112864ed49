# A history that was restored slowly under a running relay was dropped

**Found by** an independent test of the operator's tools, by reading, after the same in the list of revocations.

**Cause.** The relay read what had arrived, and replaced the file. The rest of the copy went into a file with no name. Members and webhooks had the same fault.

**Fix.** A file that somebody else has changed is held open, and read again whenever it grows, until it has not for ten minutes (`durable/arriving.go`).

**Not taken.** To hold back saves until the file is still. What the relay records meanwhile would be at risk.

**Test.** `TestABackupThatIsCopiedInSlowlyIsReadToItsEnd`.

**Cost.** Its space on the disk is freed that much later.
