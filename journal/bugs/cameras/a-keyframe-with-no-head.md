# A keyframe that had lost its first slices mended a loss

Found by a tester of the clients, in the fix of a source's losses.

**How it showed.** After a dropout on pushed RTSP that ended within a keyframe, a part of the picture showed the view from before for 6 s, as live.

**The cause.** Its other slices made it a keyframe to ffmpeg, and it was the first packet after the loss.

**The fix.** A keyframe whose first slice does not begin the picture is itself a loss (`Damage.Cut`).

**The test.** `TestAKeyframeThatHasLostItsFirstSliceMendsNothing` fails without it.

**The cost.** Darkness until the next keyframe, in that case.
