# A disk that returned was not written

**Found by:** an independent test of recording.

**How it showed.** After a remount, or beside one unreadable folder, nothing more was recorded.

**Cause.** A dead descriptor was retried for ever, and writing waited for a walk of every folder.

**Fix.** Each save opens its file by name, checks the lock and the file, and rewrites the piece from memory if either has changed. Stock is taken beside the writing. A piece whose folder is at fault waits under a name that is still read.

**Tests.** `TestADiskThatGoesAndReturnsHasEveryFrame`, `TestAFolderThatCannotBeReadHidesNoOther`, `TestAnHoursFolderThatCannotBeMadeHoldsUpNoVideo`.

**Cost.** Each camera's open piece stays in memory.
