# A clip missed KLV that trailed its picture

**Found by:** an independent test of telemetry.

**How it showed.** With B-frames, 12 of 360 frames had a reading 0.23 s old, though one of 0.03 s had come. The stated age was true.

**Cause.** A frame's telemetry was looked up at the first flush, which may fall before the next packet.

**Fix.** It is looked up again as the frame is written. The newest frames wait one flush for that anyway.

**Test.** `TestKLVThatComesJustAfterItsPictureIsRecordedWithIt`.

**Cost.** A second lookup for each frame.
