# A far stock spare took the name from a main that was no further

**Found by** an independent test of the core. Both had a round trip of 600 ms. Delayed viewers got only the spare, of rank 0.

**Cause.** A publisher that is [too far for a live picture](a-far-namesake-darkened-a-near-camera.md) gives way whatever its rank, but only ours were ever found to be so.

**Fix.** A stock encoder is far if its handshake, its ICE checks and its repeated packets all took 300 ms or more. Of two that are far, or late, the one that loses is now told that it is displaced.

**A fault of that,** found by a test of the fix. A stock main at 310 ms, which had had a whole live picture, lost the name to a near spare. So under 380 ms a stock encoder is far only beside a far publisher with a better right.

**Tests.** `TestAStockEncoderIsAsFarAsOneOfOursOnTheSameLink` and `TestAStockMainGivesWayToANearSpareOnlyIfItIsTooFarForALivePicture`. On real processes the viewers got 339 frames of the main and none of the spare.

**Cost.** From 380 ms, a stock main now gives way to a near spare, for delayed viewers too.
