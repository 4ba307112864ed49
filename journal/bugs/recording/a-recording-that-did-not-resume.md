# After a stall of its disk, a recording did not go on

Found by a tester of the operator's tools.

**How it showed.** A stall of 14 s cost 1,212 frames of 1,649, from a camera that makes keyframes only on request. Nothing was said until the end.

**The cause.** After a drop the recorder waits for a keyframe, and nobody asked for one.

**The fix.** Once the disk has caught up, `watch` says so and asks, by the Go viewer's new `RequestKeyframe`. The same stall now costs 72 frames.

**The cost.** One keyframe for each such stall.

**The test.** `TestAViewerThatAsksForAKeyframeIsGivenOneNext` fails without it, and `TestARecorderNeedsAKeyframeOnceItsDiskHasCaughtUp` holds the other half. Only the tester's script has run the two together.
