# Bug 1: an honest player with no RTX crashed the relay

Found by the security review.

**How it showed.** A WHEP player with transport-wide feedback and no RTX, at 2% loss and a round trip of 200 ms, ended the process within 15 s: `index out of range [-1]`.

**The cause.** Without RTX, padding takes the video's sequence numbers, and is in the log of repairs with no layer. Once a loss could not be repaired in time, the feed looked every later entry up in its layer's track.

**The fix.** `Feed.video` returns nothing for padding. Its callers already allowed for a packet that is gone. The only other reader of that layer, `abandonMissed`, skipped padding before.

**Padding in the middle of a frame.** On a thin link the feed's test rig also complained of that. It is no bug: the feed had given the frame up, and pads to draw a report. The rig now has a switch that allows this, and then fails unless the next video is a keyframe. It passes. Only this bug's test sets the switch.

**The cost.** None.

**Tests.** `TestAViewerWithoutRTXMayLosePacketsThatCannotBeRepaired`, of whose nine cases seven panicked; `TestAPlayerWithoutRTXHarmsNobody` on real sockets; and `TestHostilePeers`.
