# A small step in the timestamps misdated a recording

**Found by:** an independent test of recording.

**How it showed.** A step of 0.8 s forward moved 70 frames that had been dated rightly, and left a false hole. At one picture a second the error was 10 s. After a step back, stills were of other frames.

**Cause.** Anything under a second, or 17 frames, was put down to B-frames.

**Fix.** In a stream that has none, a frame that would have been taken after it came, or before the last, is a jump. The first two seconds are exempt, since a server may begin with an old keyframe.

With B-frames one timestamp cannot tell a step from a pause, since a frame from after a pause is sent before it. So a frame that is out of place waits for eight more. If they keep to the new line, and no pause has begun, the first takes the first free place.

**The first fix made things worse,** as an independent test of it found. A single odd timestamp was taken for a step, and its end was not, so the errors added up to 0.45 s and split the flight into takes. A jump is now undone if one of the next frames goes back to the old line. It also closed the gap of an encoder that leaves frames out to catch up. That looks just like a step; one of up to a second is taken for such a gap, and listed as a hole, if it ends at a keyframe that comes after another number of frames than the last did, or whole intervals later. At first any keyframe counted, so a step that fell on one dated the piece before it early (`TestASmallStepOnAKeyframeMisdatesNoFrame`). Nor is a step believed while a connection's first queue drains, since a true pause then comes as quickly (`TestAPauseWithinAQueueThatIsDrainingIsAHole`).

**Tests.** `TestASmallStepInTheTimestampsMisdatesNoFrame`, `TestASmallStepAmongBFramesMisdatesNoFrame`, `TestAPauseIsNoStepThoughAFrameFromAfterItIsSentBefore`, `TestAnOddTimestampMovesNoFrameForLong`, `TestFramesThatALateEncoderLeavesOutAreAHole`.

**Cost.** A step that falls on an irregular keyframe still dates the piece before it early, by up to a second, with a hole after it. A step back of under 100 ms and a frame stays in the times. With B-frames, a `kill -9` just after a step may cost 0.6 s more, and under 15 pictures a second the witnesses may come too slowly to be heard.
