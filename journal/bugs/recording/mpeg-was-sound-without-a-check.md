# Damaged MPEG-1, -2 and -4 was listed as sound

**Found by** independent tests. On the real programs, MPEG-2 by TCP had one packet's payload overwritten in its fifth picture. Frames 4 to 14 were garbled, and in no hole. So was any damage while no decoder ran.

**Cause.** Only the live decoder checked those codecs, and its silence counted as a good verdict.

**Fix.** Every piece of those codecs, and of H.263, is noted as unchecked, and ffmpeg decodes it once it is finished (`decode/proofread.go`). A complaint names no picture, so the first bad one is found by bisection. The piece's keyframe is decoded twice, since ffmpeg would pass over the B-frames of an open group that have nothing to be built on.

| Option | Why not |
|---|---|
| Readers of their syntax, as for H.264 | Four more codecs' tables, to find what [the decoder already finds](../../decisions/cameras/reading-a-picture-to-its-end.md#the-codecs-that-are-not-read) |
| Note only the pieces that the live decoder has not vouched for | Its verdicts on the last frames come after those are written, so it needs a list of verdicts that are owed |
| Place a complaint by its order among the pictures in the log | Newer versions of ffmpeg decode some pictures ahead of those that they log |

**Tests.** `TestDamageThatOnlyADecoderCanFindIsNotListedAsSoundWhenNoneRuns`, which was expected to fail and now wants the very hole, and `TestADecoderFindsWhichRecordedPicturesLackAPart`, with ffmpeg 5.1 and 9.

**Cost.** Such video is decoded a second time, and its newest 10 to 15 s are listed as `unchecked`. A stop waits up to 5 s for the last pieces. Each damaged group takes about ten runs of ffmpeg.

**What is left.** MPEG-4 with open groups and no group headers may have the B-frames at a piece's start passed over.
