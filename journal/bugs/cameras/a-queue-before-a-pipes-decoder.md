# A queue that stood before a pipe's decoder was not counted

**Found by** trying [the queue in the decoder](a-queue-in-the-decoder.md) on another input, as an audit of the tests had asked. With FLV or MPEG-TS on standard input, and a decoder held 45 pictures behind from its start, all 641 frames were 1,599 ms old and given as 194.

**Cause.** Where ffmpeg reads the source itself, no picture has an arrival of its own. The quickest is taken to have met no queue, and a count of the packets behind it ignores more than 32.
A decoder that was stopped also passed for one that waited.

**Options.** The bytes that wait in the pipe tell little, since ffmpeg reads 32 kB at a time, which is seconds of a thin stream. Counting 32 packets or more would charge every start that is a rush.
But a decoder that waits for its input has no queue before it.

**Fix.** No picture of such a source is dated until its decoder has been seen with time to spare. If it keeps pace without any, the log says that it decodes too slowly.

**Test.** `TestNoPictureOfAPipeIsDatedUntilItsDecoderHasBeenSeenToWait`. On the real programs, none of those frames is shown now.

**A fault of that fix,** found while recording pipes: MPEG-2 that was joined between keyframes was dark. There each picture waits to be told of its packet, and that wait for the source counted as work.
It no longer does (`TestTheDecoderOfAPipeThatIsJoinedMidwayIsSeenToWait`).

**Cost.** A source that takes over nine tenths of its decoder's time from the start is dark, though its queue may be short. Off Linux the decoder's state cannot be seen, and nothing has changed.
