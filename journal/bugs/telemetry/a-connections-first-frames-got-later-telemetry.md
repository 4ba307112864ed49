# A connection's first frames got telemetry from their future

**Found by** an independent test of the clients. A source's first 4 s came in a burst. In the clip, 103 frames had the position that was posted up to 3.5 s after them, as fresh.
After a stall, one frame had KLV of 4 s before with an age of 0.

**Cause.** The recorder looked up a frame's telemetry 16 frames later, in mid-burst, when its capture could not be told yet. And KLV that is matched by arrival passed for new though it had waited with the video.

**Fix.** Nothing is matched by arrival until the pictures have kept pace for 150 ms. The recorder looks up as it flushes, waits up to 200 ms for that, and looks sooner only for frames that have waited 2 s for the disk.
Such KLV is as old as the picture that it came after. A resting camera now dates its timeline too, so its clock's drift no longer adds up there.

**Tests.** `TestAConnectionsFirstPicturesGetNothingThatWasPostedAfterThem` and `TestKLVThatWaitedThroughAStallIsNotNewForHavingJustCome`.

**Cost, and what is left.** Frames that are recorded while a first backlog still drains have no posted values. A step back of the timestamps by under 300 ms passes for B-frames, so a few frames before it can have KLV of up to that much later.
