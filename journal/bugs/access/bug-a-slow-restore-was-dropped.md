# A list that was copied back slowly was dropped

Found by an independent test of the operator's tools.

**How it showed.** `revocations.json` was written in place under a running relay, 0.6 s after it was opened, as by `ssh host cat FILE > FILE`. The revoked token still got 200.

**Cause.** The relay found the file empty, and moved it aside as damaged. The copy ended there, where nothing looked again.

**Fix.** Files that were moved aside are read again whenever they change, and merged if they are whole. To wait for the file to settle would have needed a guess at how slow a copy can be.

**Tests.** `TestABackupThatIsCopiedInSlowlyIsMergedOnceItIsWhole`.

**Cost.** The directory is listed four times a second.
