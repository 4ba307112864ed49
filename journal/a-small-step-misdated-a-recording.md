# A small step in the timestamps misdated a recording

**Found by:** an independent test of recording.

**How it showed.** A step of 0.8 s forward moved 70 frames that had been dated rightly, and left a false hole. At one picture a second the error was 10 s. After a step back, stills were of other frames.

**Cause.** Anything under a second, or 17 frames, was put down to B-frames.

**Fix.** In a stream that has none, a frame that would have been taken after it came, or before the last, is a jump. The first two seconds are exempt, since a server may begin with an old keyframe.

**Tests.** `TestASmallStepInTheTimestampsMisdatesNoFrame`.

**Cost.** With B-frames, such a step still misdates frames by its own size: it reaches their two timestamps at different frames, as a pause does, and no rule was found that tells the two apart. `TestASmallStepAmongBFramesMisdatesNoFrame` is expected to fail.
