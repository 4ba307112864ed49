# Bug 25: two frames with one capture time gave undecodable video

Found by the review of the camera's side.

**How it showed.** A Go publisher wrote two frames with one `Captured`. A viewer then had "frame 46 is no keyframe, and came after frame 44".

**The cause.** A timestamp names a frame. The relay took the second for a copy and dropped it, and then linked the third to the first, whose timestamp it seemed to follow.

**The fix.** The Go client stamps the second one tick later, so nothing is lost. And the relay no longer depends on that (`ingest/splice.go`): one session never brings a frame twice,
so a frame that goes no further than that session's last is a gap. Neither it nor what follows is taken, until a keyframe. A plain WHIP encoder's frames were always stamped anew, and never alike.

**The cost.** Another steered publisher that repeats a timestamp freezes until its next keyframe.

**The tests.** `TestAFrameThatRepeatsATimestampIsAGap` fails without the relay's half, in each case. `TestTwoFramesCapturedAtOneTimeLeaveNoGap` is the first case, on real sockets.
