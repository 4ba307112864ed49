# Three faults that kept an agent from starting to record

**Found by** an independent test of the operator's tools. Each made it exit with 2, so a flight would have been lost.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A job that renews the token had left its file empty | That was bad input, though a wrong token is not | With `--record` it is logged, and the file is read again every 3 s | `TestAnEmptyTokenFileStopsOnlyAnAgentThatDoesNotRecord` |
| The same, of the store's credentials | Likewise | Pieces wait on the disk | `TestARecordingWaitsForAnEmptyCredentialsFileToBeFilled` |
| A late disk's mount point had a file in it | Only an empty one was taken to be unmounted | The kernel's own table is asked too | `TestADiskThatFstabDoesNotNameIsAwaitedIfAUnitDoesOrItWasRecordedOn` |

A file that is missing is still bad input, since its name is more likely to be mistyped.

**Cost.** None.
