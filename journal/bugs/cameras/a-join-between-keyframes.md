# H.265 that was joined between keyframes was shown as grey garbage

Found by a tester.

**How it showed.** The agent pulled an H.265 or MPEG-4 camera by RTSP, with no fault. Until its next keyframe viewers were shown only what moved, on grey, as live: 84 to 158 frames.

**The cause.** An SDP has the parameter sets, so ffmpeg needs no keyframe to begin, and those two decoders build on grey. A connection began as undamaged.

**The fix.** If its first packet is no keyframe, all before it counts as lost (`camera/packets.go`). In four of the tester's cases no frame was then garbled.

**The test.** `TestAStreamThatIsJoinedBetweenKeyframesIsNotShownUntilTheNext`. `TestALossIsNoticedAndMendedInH265ThatRefreshesGradually` required the pictures after a join to count as whole, which was this bug. It now requires two refreshes first.

**The cost.** Such a source's first picture waits for its next keyframe, as H.264's does, or for two refreshes.

**What is left.** H.265 that only refreshes gradually, and sends no parameter sets as a refresh begins, is now dark after a join. It used to be garbled and then heal. Nothing tells it from a stream with rare keyframes, which would be shown grey. `TestAGradualRefreshThatNothingMarksIsShownAfterAJoin` is expected to fail.
