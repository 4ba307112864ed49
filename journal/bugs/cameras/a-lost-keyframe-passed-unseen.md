# A lost keyframe, or a loss among uneven timestamps, passed unseen

**Found by** an independent test of the connectors. 147 of 569 frames were garbage after three lost keyframes. One lost picture did the like if the one before it was stamped 8 ms late.

**Cause.** A keyframe starts the pictures' numbers anew, so after its loss they can follow on by chance. And a skipped number counted only if its step was half as long again as the one step before.

**Fix.** `missing.go` believes every skipped or repeated number, unless that is [the stream's habit](three-losses-switched-a-check-off.md). At a gap, numbers that follow on prove nothing if the picture's number is small enough to come after a keyframe in that gap, and one could have been due.

Doubting every gap would darken each encoder that skips pictures, as most do under load. At first only a gap at the end of a regular interval was doubted, which missed one loss in sixteen of a keyframe that came out of turn.
Now any gap is, unless the stream has within 300 pictures left one as long that proved harmless: by its numbers, or by the next keyframe's coming on its count.
A gap at the end of an interval is always doubted. Taking the shortest for that end cost a source that skipped one picture in seven 22 of 550 on the real programs.

**Tests.** `TestEveryLossOfWholePicturesIsFoundAndUnevenTimestampsAreNone` (3,000 seeds), `TestTheLossOfAKeyframeThatCameOutOfTurnIsFound`, `TestAnEncoderThatSkipsPicturesBetweenRegularKeyframesLosesNoneAfterItsFirstPause` and `TestACameraThatAlwaysSkipsNumbersIsSoonBelieved`.

**Cost, and what is left.** A camera that always skips numbers is dark for up to three keyframe intervals at first. With irregular keyframes, about one skipped picture in sixteen costs the rest of its interval. With regular ones, so does one in sixteen of an encoder's first pauses, or k in sixteen if it is of k pictures. A recording lists that stretch as a loss, and does not take it back when the next keyframe comes on its count.

If an encoder skips pictures as a habit, the loss of its first keyframe out of turn is still missed one time in sixteen: `TestTheLossOfAKeyframeOutOfTurnIsFoundThoughItsEncoderSkipsPictures`.
With one reference and no order count, as x264's `veryfast` and `zerolatency` have, the first picture after a keyframe and the one after `frame_num` wraps have the same header, and the gap is the same.
So only withholding both would do. By arithmetic that costs a healthy source which skips one picture in five 9% of its pictures at `-g 30`, and a quarter at `-g 60`, all the time.
