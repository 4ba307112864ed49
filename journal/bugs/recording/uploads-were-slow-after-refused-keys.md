# Uploads were slow, and out of order, after refused keys

**Found by** a review of the uploader.

**How it showed.** In a test, after 50 minutes of 403s, the store had none of three pieces a minute after its keys were mended.

**Cause.** A store that refuses everything looks like one that may not be listed. So each piece was blamed, and put off for up to ten minutes.

**Fix.** While all are put off, one is tried each minute. When the store takes a piece after a failure, each that was put off has one more try at once, oldest first. That is once in a piece's life, so that a bad one holds up no other.

**Test.** `TestABacklogIsSentAtOnceWhenKeysThatWereRefusedAreTakenAgain`.

**Cost.** A request a minute for a piece that is always refused.

**Deleting had the same fault,** as an independent test of the operator's tools found. After 25 s of 403s, each piece on a full card was put off for an hour, and the next flight was lost.
While the disk is short and none is due, the one that was refused longest ago is now asked for again, 5 s after the last refusal: `TestAFullDiskIsClearedSoonAfterKeysThatWereRefusedAreTakenAgain`. It is still deleted only once it has been read back.
