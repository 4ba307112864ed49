# A reserve that had been used never came back

Found by an independent test of the operator's tools.

**How it showed.** An outage of the store filled the disk and used its reserve. The store then took everything, but the reserve stayed empty. In the next outage, `kill -9` cost 10 s.

**The cause.** Uploaded pieces were deleted only down to the least free room, and the reserve grew only above that.

**The fix.** A disk is short while its reserve is.

**The test.** `TestAReserveThatWasUsedComesBackFromWhatTheStoreHas`.

**The cost.** Up to 256 MiB more of what the store has is deleted, as on a disk whose reserve was never used.
