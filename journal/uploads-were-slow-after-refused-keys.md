# Uploads were slow, and out of order, after refused keys

**Found by** a review of the uploader.

**How it showed.** In a test, after 50 minutes of 403s, the store had none of three pieces a minute after its keys were mended.

**Cause.** A store that refuses everything looks like one that may not be listed. So each piece was blamed, and put off for up to ten minutes.

**Fix.** While all are put off, one is tried each minute. When the store takes a piece after a failure, each that was put off has one more try at once, oldest first. That is once in a piece's life, so that a bad one holds up no other.

**Test.** `TestABacklogIsSentAtOnceWhenKeysThatWereRefusedAreTakenAgain`.

**Cost.** A request a minute for a piece that is always refused.
