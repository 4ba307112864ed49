# Packets that were missing from RTSP over TCP were not noticed

Found by a tester.

**How it showed.** A server left 0.3 s of RTP out, as servers do for a client that was slow. Viewers were then shown about 245 garbled frames, or a view 3.8 s old, as live.

**The cause.** We go by ffmpeg's word of missed packets, which comes from its reordering queue. Over TCP it has none.

**The fix.** A pulled source is given a queue of two. Since that would drop all after a leap back in the numbers, the tap makes such a leap a gap (`tap/numbering.go`). It also notes any gap, which shows a loss of whole frames in RTSP that is pushed over TCP. The tester's four cases then had no garbled, old or late frame.

**The test.** `TestPacketsThatAnRTSPServerLeavesOutAreALoss` and `TestAGapInRTPIsNoticedAndALeapBackIsMadeOne`.

**The cost.** After such a gap the source is dark until its next keyframe. So is one whose server passes on its own source's restart. Ages were the same as before.

**What is left.** Pushed over TCP, the loss of only part of a frame is still not noticed. The queue is set before the transport is known, and one of two would take UDP's reordering for loss.
