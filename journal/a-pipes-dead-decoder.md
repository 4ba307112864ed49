# A pipe's dead decoder costs its recording

**Found by:** an independent test of recording.

**How it showed.** The decoding ffmpeg was killed. A named pipe's writer got EPIPE, which ended the flight; on standard input 49 frames were lost. The hole blamed the source, and the exit status was 0.

**Cause.** ffmpeg reads these sources itself, and what is recorded is made of its pictures.

**Fix.** A recorded pipe is looked into first. If it brings H.264 or H.265 in MPEG-TS, package ingest reads it as it does a link, and its own video is kept: both cases then lose nothing, nor does a stall of 25 s.

Where the agent holds the bytes, it now keeps the first 16 KiB and the last 32 MiB (`spool.go`). The next ffmpeg is given both, and its pictures are passed over up to the last one that was had. With two kills in 480 frames:

| | Kept |
|---|--:|
| MPEG-2 in MPEG-TS, in a pipe | 480 |
| Matroska or NUT, by TCP | 480 |
| AVI, whose timestamps are a count | 443 |
| Sorenson in FLV, and fragmented MP4 | 186 and 184 |

So only the first two rows are resumed. The rest is mended in part: on Linux the loss is logged, is listed as a `restart`, and makes the exit status 1. Pictures with no timestamps cannot be known again. HTTP, RIST and a device are opened by ffmpeg, and so are pipes of other formats, whose silences and new headers are followed by looking into the pipe itself. To stand between those was not tried.

**Tests.** `TestAPipeOfH264LosesNothingWithItsDecoder`, `TestADeadDecoderThatReadsItsOwnSourceCostsTheRecordingNothing`, `TestALinkInAnotherContainerOutlivesItsDecoder`, `TestAPipeOutlivesItsDecoderAndItsRecorderIsTold`, `TestPicturesThatADeadDecoderHadReadFailTheRun`. `TestADeadDecoderOfAPipeWithNoTimestampsCostsTheRecordingNothing` is expected to fail.

**Cost.** Such a pipe's recording is no longer `reencoded`, and has the source's size and rate. A source by HTTP still loses its connection with its decoder.
