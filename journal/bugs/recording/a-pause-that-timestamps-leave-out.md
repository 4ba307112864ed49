# A pause that timestamps leave out misdated all after it

**Found by:** independent tests of recording.

**How it showed.** A camera that stamps by counting paused. The rest of its connection was dated that much early, with no hole. So was a stream with true timestamps, of which `ffmpeg -re` had sent one frame ahead of a pause.

**Cause.** The first looks like a late source. The second passed for a jump of the clock.

**Fix.** What follows such a silence, and does not catch up, begins a piece. That is moved if it stays as late for 2 s and the next sender report makes up for just that time (`pauses.go`). Plain UDP needs no report after 2.5 s. A jump is undone if the next frames come just when the old line says.

Holding the frames until the report was weighed, but a kill would then cost up to 10 s.

**The first fix** ended a connection's first piece on suspicion alone, before its queue had drained, and overlooked a slow catching up. An independent test of it found both. Now a silence of under 2.5 s in the first piece moves only the next, unless its report has come: the rest of that first piece is then early by the pause.

**Not fixed.** By RTMP, SRT, `tcp://` or a pipe, such a camera brings the same bytes at the same times as one whose link has grown a standing queue. No rule can be right for both, and a late frame keeps its place.

**Tests.** `TestAPauseThatOnlyTheReportsShowIsAHole`, `TestAPauseOfAUDPSenderThatCountsItsFramesIsAHole`, `TestAStallIsNotTakenForAPause`, `TestAFrameThatIsSentAheadOfAPauseMisdatesNoOther`. `TestAPauseThatNothingShowsIsAHole` is expected to fail.

**Cost.** That piece may begin between keyframes.
