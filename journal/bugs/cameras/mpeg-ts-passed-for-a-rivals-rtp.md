# A datagram of MPEG-TS passed for a rival's RTP

**Found by:** an independent test of the clients.

**How it showed.** A flight by UDP lost its first 30 frames, with exit status 0. Its second datagram was short, and began with `85 20`.

**Cause.** [What finds a new sender](../recording/a-new-senders-start-was-lost.md) needs five packets to know MPEG-TS, and began with none. So it withheld that datagram as another sender's.

**Fix.** It begins with what was sniffed, and knows a datagram that only ends a packet. A short datagram whose own packets line up is read in any case, as after a loss.

**Test.** `TestADatagramOfMPEGTSThatBeginsAsRTPDoesIsRead`.

**Cost.** None.
