# A rollback hid pieces

**Found by:** an independent test of backup and restore.

**How it showed.** The last version ran on a restored copy of a new directory. Then 15 s of an earlier flight were in no list, though the store had them.

**Cause.** That version goes on with the last piece's recorder and number. Two pieces that had the same were taken for twins, however far apart.

**Fix.** Twins must also agree in time and take.

**Tests.** `TestPiecesThatOnlyShareANumberAreNoTwins`.

**Cost.** None.
