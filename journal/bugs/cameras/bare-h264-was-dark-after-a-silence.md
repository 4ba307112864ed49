# Bare H.264 in a pipe was dark for good after a silence

**Found by** a reading of the known issues. An encoder that writes its parameter sets only at its start was silent for 3 s, and had no picture again until it was restarted.

**Cause.** The watchdog started another decoder, which had missed the sets.

**Fix.** ffmpeg's copy of a keyframe is given the first sets. If that makes it longer, and it has only one SPS, it had none of its own. The length alone was tried first, and held of every keyframe. Such a pipe's decoder is then kept through a silence, as one with a container's header is.

**Test.** `TestBareH264WithParameterSetsOnlyAtItsStartOutlivesASilence`. On the real programs, the picture was back 2.6 s after a silence of 5 s, by standard input and by a named pipe.

**Cost, and what is left.** The log no longer tells of such a pipe's silence. One that is silent before its second keyframe is still given up, and a decoder that is killed still takes the sets with it: `TestBareH264WithParameterSetsOnlyAtItsStartOutlivesItsDecoder`.
To give the next one the sets, the agent would have to stand between the pipe and ffmpeg.
