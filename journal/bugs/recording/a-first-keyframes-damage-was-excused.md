# MPEG-2 that was damaged from its first keyframe was listed as sound

**Found by** an independent test of [the fix for a viewer's false loss](a-viewer-made-a-false-loss.md). With each keyframe damaged, 331 of 360 frames were garbled, and the list had no hole.

**Cause.** A decoder gave no verdict until it had shown one whole picture. The recorder makes up for that only in H.264, H.265 and JPEG.

**Fix.** For any other codec, its verdicts count from the start.

**Test.** `TestADecodersFirstPictureIsCalledMalformedIfNothingElseChecksItsCodec`.

**Cost, and what is left.** On the real programs the first 21 frames of the connection are still in no hole, as before that fix. If a decoder of such a codec complains only because it has just joined, that is listed as a loss.
