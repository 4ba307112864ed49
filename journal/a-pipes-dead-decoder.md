# A pipe's dead decoder costs its recording

**Found by:** an independent test of recording.

**How it showed.** The decoding ffmpeg was killed. A named pipe's writer got EPIPE, which ended the flight; on standard input 49 frames were lost. The hole blamed the source, and the exit status was 0.

**Cause.** ffmpeg reads these sources itself, and what is recorded is made of its pictures.

**Fix.** A recorded pipe is looked into first. If it brings H.264 or H.265 in MPEG-TS, package ingest reads it as it does a link, and its own video is kept: both cases then lose nothing, nor does a stall of 25 s.

Any other source is only mended in part. A named pipe of MPEG-TS is kept open for the next decoder. On Linux the loss is logged, is listed as a `restart`, and makes the exit status 1. Frames are still lost until the next keyframe. Giving every pipe to package ingest was tried: other containers gain nothing, since it only passes them on, and MPEG-2 would be recorded in a codec that browsers do not play.

**Tests.** `TestAPipeOfH264LosesNothingWithItsDecoder`, `TestAPipeOutlivesItsDecoderAndItsRecorderIsTold`, `TestPicturesThatADeadDecoderHadReadFailTheRun`. `TestADeadDecoderThatReadsItsOwnSourceCostsTheRecordingNothing` is expected to fail.

**Cost.** Such a pipe's recording is no longer `reencoded`, and has the source's size and rate. A source by HTTP still loses its connection with its decoder.
