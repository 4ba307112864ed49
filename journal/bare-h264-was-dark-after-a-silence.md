# Bare H.264 in a pipe was dark for good after a silence

**Found by** a reading of the known issues. An encoder that writes its parameter sets only at its start was silent for 3 s, and had no picture again until it was restarted.

**Cause.** The watchdog started another decoder, which had missed the sets.

**Fix.** A keyframe that is shorter than ffmpeg's copy of it, which is given the first sets, has none of its own. Such a pipe's decoder is then kept through a silence, as one with a container's header is.

**Test.** `TestBareH264WithParameterSetsOnlyAtItsStartOutlivesASilence`. On the real programs, the picture was back 2.6 s after a silence of 5 s, by standard input and by a named pipe.

**Cost, and what is left.** The log no longer tells of such a pipe's silence. One that is silent before its second keyframe is still given up.
