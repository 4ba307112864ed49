# A pause passed for a lost keyframe

**Found by** an independent test of the fix for [lost keyframes](a-lost-keyframe-passed-unseen.md), which caused it. Whole frames were withheld, and listed as `loss`, until the next keyframe.

**Cause.** After a gap, a picture's number could also have followed a keyframe in that gap.

**Fix, among B-frames** (`missing.expect`). Each picture is decoded as the next in turn is shown. If its DTS is the PTS of the earliest picture that has come and is yet to be shown, no picture had its turn unseen.
A gap where a keyframe is due by count is still doubted, since a muxer after the loss may have made up the DTS. RTP has none, and gains nothing.

**Tests.** `TestPausesAmongBFramesAreNoLoss` and `TestAmongBFramesAPauseIsToldFromALostKeyframe`.

**Cost.** Behind such a muxer, a lost keyframe that came out of turn is missed if the numbers follow on by chance.

## Without B-frames, no fix is possible in time

`TestAnEncodersFirstPauseIsNoLoss` pauses for one picture, 17 after a keyframe. `TestTheLossOfAKeyframeThatCameOutOfTurnIsFound` loses a keyframe at that place. The next picture has the same header and the same timestamp in both, and is well formed in both.
So no rule passes both, and the same holds of `TestTheLossOfAKeyframeOutOfTurnIsFoundThoughItsEncoderSkipsPictures` and an encoder that skips one more.
The next keyframe's `idr_pic_id` would tell afterwards, which could correct a recording's list but not the live picture. That has not been tried.
