# A lost keyframe, or a loss among uneven timestamps, passed unseen

**Found by** an independent test of the connectors. 147 of 569 frames were garbage after three lost keyframes. One lost picture did the like if the one before it was stamped 8 ms late.

**Cause.** A keyframe starts the pictures' numbers anew, so after its loss they can follow on by chance. And a skipped number counted only if its step was half as long again as the one step before.

**Fix.** `missing.go` believes every skipped or repeated number, until a stream has skipped three with no gap in its timestamps. At a gap, numbers that follow on prove nothing if the picture's number is small enough to come after a keyframe in that gap, and one could have been due.

Doubting every gap would darken each encoder that skips pictures, as most do under load. So where keyframes have come at a regular interval, by count or by time, only a gap at the end of one is doubted.

**Tests.** `TestEveryLossOfWholePicturesIsFoundAndUnevenTimestampsAreNone` (3,000 seeds), `TestAnEncoderThatSkipsPicturesBetweenRegularKeyframesLosesNone` and `TestACameraThatAlwaysSkipsNumbersIsSoonBelieved`.

**Cost, and what is left.** A camera that always skips numbers is dark for up to three keyframe intervals at first. With irregular keyframes, about one skipped picture in sixteen costs the rest of its interval. The loss of the first keyframe that comes out of turn is still missed one time in sixteen: `TestTheLossOfAKeyframeThatCameOutOfTurnIsFound`.
