# A second sender of RTP took the port between a camera's bursts

**Found by** an independent test of [the fix for a second sender](a-second-sender-of-rtp.md). A camera's packets came in bursts 0.5 s apart. Another that was pointed at the port was recorded in its place, with status 0.

**Cause.** The first sender was waited for by the lesser of its last two pauses, which is nothing at the end of a burst.

**Fix.** It is waited for by the second longest of its last 256 pauses.

**Test.** `TestAnRTPSenderKeepsItsPortBetweenItsBursts`.

**Cost.** 2 kB for a port. A sender that restarts within 256 pictures of two stalls is shown later, by up to twice the shorter stall.
