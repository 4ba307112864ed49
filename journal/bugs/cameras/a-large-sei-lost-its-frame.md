# A frame with a large SEI vanished

**Found by** an independent test of the clients. H.264 with 40 kB of SEI before its first slice never reached a viewer, and nothing said why.

**Cause.** The framer holds back what comes before the first slice, and gave up on the frame after 32 packets.

**Fix.** It holds as much as a frame may be, and gives the room back at the next frame.

**Test.** `TestAFrameWithALargeSEIIsFramedWhole`.

**Cost.** A publisher can make a relay hold one more frame's bytes for each stream.
