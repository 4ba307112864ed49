# Late frames of a pipe were not recorded

**Found by** an independent test of recording. After a stall of 2 s in a named pipe, 96 of 150 frames were kept.

**Cause.** Such a source is recorded as its top layer, whose encoder was given only the pictures that were fit to send.

**Fix.** That encoder takes every whole picture. Frames of late ones go to the recorder alone, and the next live one is a keyframe. The decoder waits for that encoder while a backlog drains, for up to three quarters of the video's own time.

**Tests.** `TestLatePicturesOfAPipeAreRecordedAndNotSent`.

**Cost.** A backlog drains no faster than the top layer is encoded. Sharing that encoder had [further faults](the-live-encoder-decided-what-was-recorded.md), and the recording now has its own.
