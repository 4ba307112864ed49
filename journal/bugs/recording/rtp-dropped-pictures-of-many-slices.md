# RTP dropped pictures with many small slices

**Found by** an independent test. ffmpeg pushed a still scene by RTSP with 68 slices a picture, and 165 of 180 frames were missing or garbled, with status 0. AV1 with 12 tile groups gave no frame.

**Cause.** The library refuses a packet with over 50 NAL units of H.264 or 21 of H.265, and a picture with over 10 OBUs. Its refusal passed for a loss on the link.

**Fix.** Those three codecs are unpacked in `ingest`, with no limit but a picture's size. That replaces the code which kept the library from finding pictures' ends, and which told its lost fragments apart.

**Test.** `TestAPacketMayHaveAnyNumberOfUnits`. It costs nothing.
