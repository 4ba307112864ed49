# Bug 31: a starved Go client hands on a frame late

Found by the review of the viewer and the audit of tests and documents.

**How it showed.** On one core beside three busy loops, one frame in 120,000 reached the application late: at 471 ms when it was passed at 390, and at 457 when passed at 365. None did when passed at 250.

**The cause.** The process loses its core between its last look at the clock and the call. The margin was 4 ms, and in a hitch the frame in hand is let go at 365 ms or more.

**What was done.** For 5 s after a timer is over 10 ms late, the frame in hand is let go earlier by that lateness, up to 60 ms, and the margin grows by half of it (`client/starved.go`). We did not measure how much rarer that makes it.

**The cost.** While it is starved, a viewer refuses frames of over 366 ms, as the page always does, and parts a hitch less evenly.

**Why it cannot be zero.** No check is atomic with the call that follows it, and a stall has no bound, so no margin covers all. An application that must be sure can compare `Frame.Captured` with its clock where it uses the frame.

**Tests.** `TestAStarvedViewerLeavesMoreRoomBeforeTheDeadlineForAWhile` and `TestAStarvedViewerLetsAHeldFrameGoSooner`. `TestAViewerThatLosesItsCoreAfterItsLastCheckHandsOnNoLateFrame` shows the rest, and is expected to fail.

A slow camera's badge, which is listed with this bug, is in [bug 24](../clients/bug-24-stale-picture-live.md).
