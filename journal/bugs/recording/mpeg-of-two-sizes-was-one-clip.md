# MPEG video of two sizes was one clip

**Found by** an independent test of the operator's tools.

**How it showed.** Two flights of MPEG-2, at 320x180 and 960x720, were cut into one MP4.

**Cause.** The size of MPEG-1, -2 and -4 was not read, so all were listed as 0x0.

**Fix.** It is read from the sequence header, or the video object layer. Pieces that were recorded as 0x0 keep their names and checksums, and can still be joined so.

**Test.** `TestTheSizeOfMPEGVideoIsKnown`.
