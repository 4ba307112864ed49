# A device's dead decoder

**The problem.** One ffmpeg both held a recorded device and decoded it. Each time that it died, the frames until the next had started were lost.
A second ffmpeg [had been tried, and left out](../recording/a-files-dead-decoder.md#a-device) for its cost. But the process that decodes MJPEG, scales and filters is the one that a picture can kill, and a recording cannot be made again.

**Fix** (`camera/device.go`). While a device is recorded, an ffmpeg that decodes nothing holds it, and passes its frames to [the spool](../recording/a-pipes-dead-decoder.md) as NUT. The test pattern takes the same way, so that this can be tried with no device.

On the real programs, with a file of 720p at 30 frames a second standing in for the device, one layer of 180p, and three kills of the decoder. Each row is one run:

| | Holes | Exit status | CPU | Memory |
|---|--:|--:|--:|--:|
| YUYV, one ffmpeg | 3 | 1 | 32% | 207 MB |
| YUYV, two | 0 | 0 | 61% | 427 MB |
| MJPEG, two | 0 | 0 | 42% | 311 MB |
| YUYV, two of version 9 | 0 | 0 | 71% | 454 MB |

A picture's stated age allows 10 ms more for the further pipe. A device that is not recorded costs what it did. No real device was tried.

**Off Linux** a crash could not be told from an exit, since only Linux can look at a child's status and leave it to be waited for. The child is now waited for by itself, which leaves its pipes open (`camera/crash.go`). That is the same code everywhere, and has been run only on Linux.

**What is left.** The ffmpeg that holds the device can be killed too: see [the limits](../../../docs/limits.md#frames-that-no-process-is-there-to-take).

Off Linux a pipe is still held by its decoder. The spool's reader looks into a pipe and sets deadlines on it, and a named pipe on macOS allows neither. That can be mended, so it is [a known issue](../../../docs/known-issues.md).

**Test.** `TestADeadDecoderOfADeviceCostsTheRecordingNothing`.

## A stop that outran a receiver

Found while testing this, and as old as the receiver of a URL such as `ftp://`. On busy cores, a stop left up to 43 of 240 pictures unrecorded with no word, in 7 runs of 30.
A decoder that waited, and then gave three more pictures, was taken to have caught up with a live source. It had only been ahead of its receiver or its own pipes.
Waiting for the receiver to be idle changed nothing by itself: 7 of 30 again. The stop now also goes on while pictures come and the source has sent nothing more, and none of 42 runs lost any.
The test is `TestNeitherADeadDecoderNorAStopCostsAReencodedSourceAPicture`, ten at once on three cores with the race detector.
