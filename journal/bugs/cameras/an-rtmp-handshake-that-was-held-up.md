# One hold-up in RTMP's handshake was the round trip for good

**Found by** an independent test of the connectors. A pusher was dark for 30 s, and then hung up on. One that is recorded is never hung up on, so it would have stayed dark.

**Cause.** The link was timed once.

**Fix.** While its round trip is over 150 ms, a caller is pinged every 2 s, for ten minutes. The least counts.

**Tests.** `TestAnRTMPHandshakeThatWasHeldUpIsNotTheRoundTripForGood`.

**Cost, and what is left.** A caller that answers no ping is not helped.
