# A recorded file began again when its decoder died

**Found by** the developers, as what [the spool](a-pipes-dead-decoder.md) left.

**How it showed.** Three kills in 25 s left the last 305 of a file's 600 pictures unrecorded.

**Cause.** Each decoder opened the file at its start.

**Fix.** The next seeks to 12 s before the last picture that was had, and passes over the rest unpaced (`camera/bookmark.go`). That picture's checksum must match. If it does not, or takes over 10 s to come, the file begins again and the loss is told of, as before.
The same run now has all 600 once, in MP4, MPEG-TS and bare H.264.

An independent test of the fix found three faults.

| Fault | Cure | Test |
|---|---|---|
| A seek that found no picture was taken to prove a loop, and no loss. So it does in files that were joined | It is told of as a loss | `TestASeekThatFindsNoPictureIsToldOfAsALoss` |
| Sharp stills were of a layer, since timestamps began at zero again | Each picture says how much was skipped | `TestAStillOfAResumedFileIsSoughtAtItsPlaceInTheFile` |
| After a hang the file still began again | It is resumed too | `TestAFileIsResumedAfterItsDecoderHasHung` |

**Tests.** `TestAFileGoesOnFromWhereItsDecoderDied` and `TestAFileIsResumedOnlyAtThePictureThatItWasLeftAt`.

**Cost.** A checksum of each picture. After a seek, the end of that pass is one more break of 0.2 s.

## A device

The same cure as for [a URL](a-url-that-only-ffmpeg-reads.md) was tried: one ffmpeg held the device, and passed its pictures to the spool as NUT. A pattern of 720p at 30 a second in YUYV stood in for it.

| | One ffmpeg | Two |
|---|--:|--:|
| Lost at each of three kills of the decoder | 0.23 s | nothing |
| CPU of the agent and its children | 92% | 117% |
| Their memory | 401 MB | 805 MB |

It was left out. A device gives frames only to the process that has it open, so the same loss moves to the other ffmpeg. With raw pictures neither decodes anything, so that one is no less likely to die, and twice the memory makes it likelier on a small board.
The agent itself would have to read V4L2, and there was no device to try that on. `TestADeadDecoderOfADeviceCostsTheRecordingNothing` is expected to fail.
