# A healthy MJPEG camera went dark for good

Found by a tester.

**How it showed.** Some seconds into MJPEG over HTTP or a pipe, the agent said that the source's B-frames cost 480 ms, and sent nothing more. It took one picture in about 400 of that scene.

**The cause.** Every keyframe of any codec was searched for H.264's SPS, and a JPEG's tables can hold those bytes. The largest depth that was ever read stood. MPEG-2's slices have such bytes too.

**The fix.** Only H.264 and H.265 are searched. The tester's case then had 924 frames and no gap, for 128.

**The test.** `TestBytesOfAJPEGAreNotTakenForAnSPS`.

**The cost.** None.
