# Every datagram of an rtp:// source hinted at a loss

Found by a tester of the clients, in the fix of a source's losses.

**How it showed.** A healthy `rtp://` source that left out one picture in 45 was nearly always dark.

**The cause.** The tap took each RTP header for a loss of step in MPEG-TS, so any gap in the timestamps was borne out. Other containers gave such hints by chance.

**The fix.** It reads past the header, and gives no hint until four packets in a row have shown the stream to be MPEG-TS.

**The test.** `TestNeitherRTPNorAnotherContainerPassesForALoss` fails without it.

**The cost.** None.
