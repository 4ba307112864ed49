# A file that had been in the way passed for a disk that had gone

**Found by** CI, once, in `TestFindingsAreOfTheFrameThatWasMarkedAndAreSavedOnlyOnceTheStoreHasThemAndMakeAReport`.

**How it showed.** That test puts a plain file where `steadycast.shared` is to be, and then removes it. Two relays refused every finding from then on, as if their disk were not mounted.

**Cause.** `mounted.Disk` noted that the directory existed when anything was at its path. Each relay that was asked while the file was there then took its removal for the loss of a disk. On a quiet host the page had asked only one relay by then, so the test passed.

**Fix.** Only a directory counts as seen.

**Test.** `TestAFileThatWasInTheWayIsNoDirectoryThatHasGone`.

**Cost.** None.
