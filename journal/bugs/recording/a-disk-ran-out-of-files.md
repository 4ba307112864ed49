# A disk ran out of files

**Found by:** an independent test of recording, as a lead.

**How it showed.** On a disk with free bytes and no free inodes, nothing more was recorded, though the store had every piece.

**Cause.** Only bytes counted as room.

**Fix.** Under a tenth of the inodes, or 4,096, counts as short too.

**Tests.** `TestADiskThatRunsOutOfFilesIsClearedOfWhatTheStoreHas`.

**Cost.** None.
