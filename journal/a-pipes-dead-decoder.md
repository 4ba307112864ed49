# A pipe's dead decoder costs its recording

**Found by:** an independent test of recording.

**How it showed.** The decoding ffmpeg was killed. A named pipe's writer got EPIPE, which ended the flight; on standard input 49 frames were lost. The hole blamed the source, and the exit status was 0.

**Cause.** ffmpeg reads these sources itself, and what is recorded is made of its pictures.

**Fix.** Only in part. A named pipe of MPEG-TS is kept open for the next decoder. On Linux the loss is logged, is listed as a `restart`, and makes the exit status 1. Frames are still lost until the next keyframe: 7 and 47 in the same two cases. To keep them we must read such a source ourselves and replay it from a keyframe, which means parsing any container that ffmpeg takes. That was not built.

**Tests.** `TestAPipeOutlivesItsDecoderAndItsRecorderIsTold`, `TestPicturesThatADeadDecoderHadReadFailTheRun`. `TestAPipesDeadDecoderCostsItsRecordingNothing` is expected to fail.

**Cost.** A source by HTTP still loses its connection with its decoder.
