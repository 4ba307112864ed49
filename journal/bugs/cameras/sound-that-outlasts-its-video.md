# A pipe's writer was hung up on when its sound outlasted its video

**Found by** a test of [named pipes](a-silent-named-pipe.md).

**Cause.** Four seconds of bytes with no picture were taken for a new writer whose header had been swallowed.

**Fix** (`camera/fifo.go`). If the stream names sound or data, that time counts only once ffmpeg has read a packet of video or has warned of something. To copy the sound's packets out would have been surer, but an output with no streams, or with sound of unknown settings, ends ffmpeg.

**Test.** `TestAWriterWhoseSoundOutlastsItsVideoIsNotHungUpOn`, in FLV, Matroska and NUT.

**Cost.** Such a writer is kept for as long as ffmpeg skips all that it writes without a word. One whose sound begins only after its header is still hung up on.
