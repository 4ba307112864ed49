# A far stock spare took the name from a main that was no further

**Found by** an independent test of the core. Both had a round trip of 600 ms. Delayed viewers got only the spare, of rank 0.

**Cause.** A publisher that is [too far for a live picture](a-far-namesake-darkened-a-near-camera.md) gives way whatever its rank, but only ours were ever found to be so.

**Fix.** A stock encoder is far if its handshake, its ICE checks and its repeated packets all took 330 ms or more. Of two that are far, or late, the one that loses is now told that it is displaced.

**What failed first,** as tests of the fix found. With the 300 ms of ours, a stock main at 310 ms lost the name, though it had a whole live picture.
With 380 ms, or 300 beside a far main, a stock spare at 310 ms gave way to a main that had none. A stock encoder's live picture ends between 310 and 340 ms, so one figure there does for both.

**From 300 to 330 ms** the spare was still shown, since ours was taken for far from 300 whatever its encoder. Each alone on real processes, with a near viewer, gave so many frames of 300:

| Round trip | 305 | 325 | 340 |
|---|--:|--:|--:|
| Ours, with no encoding | 299 | 299 | 300 |
| Ours, with 30 ms of it | 299 | 299 | 0 |
| A stock encoder | 298 | 300 | 297 |

So up to 330 ms a camera of ours is now far only if its youngest frames of the last 10 to 20 s came 350 ms old. An edge's link keeps 300 ms.
With a main at 315 ms, real viewers got 298 of its frames, where they had got the spare's.
The tests are `TestAStockSpareDoesNotOutrankAMainOnALinkThatIsOnlyJustTooLong` and `TestAMainOfOursGivesWayToANearSpareOnlyIfItsFramesAreTooOldForALivePicture`.
The cost: such a main's keyframes are too late for a viewer on 600 kbps, who used to get the spare.

**Tests.** `TestAStockEncoderIsAsFarAsOneOfOursOnTheSameLink` and `TestAStockMainGivesWayToANearSpareOnlyIfItIsTooFarForALivePicture`. On real processes the viewers got 339 frames of the main and none of the spare.

**Cost.** A far stock main now gives way to a near spare, for delayed viewers too.
