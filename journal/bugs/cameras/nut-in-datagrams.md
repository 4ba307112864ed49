# NUT over UDP was shown garbled

**Found by** a later independent test of the connectors. At 1% loss, 175 of 1,039 pictures of raw video were damaged, and some of H.264, FFV1 and MPEG-4.

**Cause.** A container fills a frame that lacks a datagram with the next one's bytes, which those decoders accept. Only bare streams and H.265 were withheld on such a link.

**Fix.** So are NUT, and uncompressed or lossless video in any container.

**Tests.** `TestAContainerInWhichALostDatagramWouldNotShowIsWithheld`.

**Cost, and what is left.** They need `--source-lossless` over UDP, SRT or RIST.
