# A backup lost the last piece before a crash

**Found by:** an independent test of backup and restore.

**How it showed.** A killed gateway's directory was backed up, and its disk replaced. The guide's restore passed over the backup's `open.mp4`, and the next backup overwrote it: 8.4 s were nowhere.

**Cause.** Every run's unfinished piece had that one name.

**Fix.** A piece is written under a name of its own. `open.mp4` is a link to it, for the programs that read that. A running agent finishes such files when they are copied in.

**Tests.** `TestAPieceThatACrashLeftOpenOutlivesAnyMerge`.

**Cost.** A backup that is never pruned gains one short twin each time that it is made while recording. A disk with no links has no `open.mp4`, so after a crash there the last version does not see that piece.
