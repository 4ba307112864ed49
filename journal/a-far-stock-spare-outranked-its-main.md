# A far stock spare took the name from a main that was no further

**Found by** an independent test of the core. Both had a round trip of 600 ms. Delayed viewers got only the spare, of rank 0.

**Cause.** A publisher that is [too far for a live picture](a-far-namesake-darkened-a-near-camera.md) gives way whatever its rank, but only ours were ever found to be so.

**Fix.** A stock encoder is far if its handshake, its ICE checks and its repeated packets all took 330 ms or more. Of two that are far, or late, the one that loses is now told that it is displaced.

**What failed first,** as tests of the fix found. With the 300 ms of ours, a stock main at 310 ms lost the name, though it had a whole live picture.
With 380 ms, or 300 beside a far main, a stock spare at 310 ms gave way to a main that had none. A stock encoder's live picture ends between 310 and 340 ms, so one figure there does for both.

**What is left.** If both are at 300 to 330 ms, the spare is shown. `TestAStockSpareDoesNotOutrankAMainOnALinkThatIsOnlyJustTooLong` is expected to fail.

**Tests.** `TestAStockEncoderIsAsFarAsOneOfOursOnTheSameLink` and `TestAStockMainGivesWayToANearSpareOnlyIfItIsTooFarForALivePicture`. On real processes the viewers got 339 frames of the main and none of the spare.

**Cost.** A far stock main now gives way to a near spare, for delayed viewers too.
