# A pause passed for a lost keyframe

**Found by** an independent test of the fix for [lost keyframes](a-lost-keyframe-passed-unseen.md), which caused it. Whole frames were withheld, and listed as `loss`, until the next keyframe.

**Cause.** After a gap, a picture's number could also have followed a keyframe in that gap.

**Fix, for recordings** (`Continuity.Acquits`). The next IDR picture tells. If it comes on its count, and its `idr_pic_id` follows the last one's, none was lost, and the listed loss is taken back.

**Tests.** `TestPausesAmongBFramesAreNoLoss` and `TestTheNextKeyframeTellsAPauseFromALostKeyframe`.

The count is not known in a stream's first interval, nor kept at a change of scene. So where the gaps had room for only one keyframe, which is up to five pictures more than the next one's number needs, the ID alone tells: `TestAKeyframesIDAloneTellsAShortPauseFromALostKeyframe`.
x264's IDs alternate, so a longer pause sends just what the loss of two keyframes would. That stays a `loss`, whose words are "missing or may be damaged".

**What failed.** Among B-frames, each picture is decoded as the next in turn is shown, so a DTS that is the PTS of a picture that has come seemed to prove a pause.
But ffmpeg makes up just such a DTS after a loss, when it copies from a container that has none. An independent test was shown 86 garbled pictures, and that rule was taken out.

**The live picture has no fix** unless its encoder [lists several references](the-list-of-references-shows-a-keyframe.md). `TestAnEncodersFirstPauseIsNoLoss` pauses for one picture, 17 after a keyframe. `TestTheLossOfAKeyframeThatCameOutOfTurnIsFound` loses a keyframe at that place. The next picture has the same header and timestamp in both, and is well formed in both.
So no rule passes both, and the same holds of `TestTheLossOfAKeyframeOutOfTurnIsFoundThoughItsEncoderSkipsPictures` and an encoder that skips one more.
