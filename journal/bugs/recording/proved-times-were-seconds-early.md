# Times that were called proved were 2 to 4 s early

**Found by** two independent tests of cameras.

**How it showed.** With `--source-clock`, up to 25 s of frames had the basis `capture` and were dated too early: after a picture that an MJPEG or RTSP camera had kept, after a dropout in an HLS segment at the join, and after a discontinuity whose timestamps ran on.

**Cause.** A piece took only its first frame's time of capture. A true gap that came in a burst was closed as a jump of the timestamps, and nothing heeded a new date.

**Fix.** Each frame's own time is compared with its piece's line (`archiver/captures.go`). A timestamp that it bears out is no jump. A frame that was taken later than the line says follows a gap. A keyframe whose time has only been set begins a new piece.

**Test.** `TestATimeThatIsCalledProvedIsItsFramesOwn`.

**Cost.** None found.

**What remains.** A frame may be 250 ms from its own time before that counts. If the source's clock is set back between keyframes, the frames until the next keep the old clock's times, since a piece's times cannot go back.

**A fault of the fix,** found by an independent test of it. A playlist whose dates were in whole seconds was listed as 7 takes with 4 holes. A playlist's date now counts only if it is over 1.1 s from the line, so its frames may be that far out: `TestAPlaylistsDatesInWholeSecondsMakeNoHoles`. That [went too far for exact dates](a-short-pause-was-misdated.md).
