# A pull did not get through a narrow path

**Found by** an independent test of the core. Behind an edge's link that lost UDP packets of over 1,200 bytes, viewers had 82 of 300 frames.

**Cause.** A publisher cuts smaller packets, and a viewer goes to a WebSocket. A pull passes packets on as the camera cut them.

**Fix** (`transport/fragment`). On any session between relays, the sender asks what the largest datagram was that has lately come. If it had sent a larger one, it splits all that are over that size, and the far end joins them.
The video is its own probe, so a healthy path gets no padding. The DTLS handshake of such a session is cut small from the start.
To tell the publisher the path's size would not have done: a stock encoder ignores that, and all other viewers would pay.

Frames a second on real processes, after the first second, both of a camera that an edge pulls and of one that it forwards:

| MTU | Before | After |
|---|--:|--:|
| 1,200 | 8 and 10 | 30 |
| 1,000 | under 1 | 30 |
| 600 | not run | 30 |

An edge of 244ad1e0 on a healthy link had 30 both ways, and counted no bad message. It never answers, so it is sent nothing split.

**What misled us.** At first the fix seemed to do nothing. The firewall that stood for the path saw a train of fragments as one packet, since a veth pair passes segmentation offload on.

**A fault of the fix,** found by a test of it. A path that was mended after three minutes lost its top layer for good. Fragments travel as SRTCP, so SRTP saw none of that stream's sequence numbers, and lost count of their rollovers.
One split packet in 64 now also sends its bare header. `TestAStreamIsOpenedWholeAgainThoughItsSequenceNumbersRolledOverInFragments` fails without that.

**Tests.** `TestVideoCrossesAnEdgesLinkThatLosesLargePackets`, and those of the package. They replace an expected failure in package upload, whose rig has no transport.

**Cost.** Up to 3 kbps each way on each session that carries video. On a narrow path, 64 bytes for each fragment, and one lost packet a second. A path that narrows loses up to 0.4 s and a round trip of video, which is repaired if there is time.
