# A slow WHIP encoder stayed dark

**Found by** an independent test of the operator's tools. ffmpeg at one frame a second was withheld for a round trip of 6 to 13 s, on a link of 1 ms.

**Cause.** ffmpeg reads one packet for each frame that it sends, so our requests for an echo queued in its socket.

**Fix.** If a stream's frames have always been over 220 ms apart, no echo counts for more than its handshake's round trip.

**Tests.** `TestASlowEncodersLateEchoesAreNotItsRoundTrip`.

**Cost, and what is left.** For such a stream, a queue that grows as slowly as clocks drift is not seen.
