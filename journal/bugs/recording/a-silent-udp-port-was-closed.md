# A silence over UDP cost the recording its frames until the next keyframe

Found by an independent test of the connectors.

**How it showed.** An encoder paused for 4 s and went on, with no datagram lost. 140 whole frames were in no clip, and the exit status was 0. The same bytes by `tcp://` lost none.

**The cause.** After 3 s the agent closed its port and opened it again, in case the next sender had another format. What followed was a new connection, which is recorded from its first keyframe.

**The fix.** While it records, the agent waits on the stream that it has. That stream now [finds a change of format itself](a-new-senders-start-was-lost.md).

**The test.** `TestASilenceOverUDPCostsARecordingNoUnit`. The case that showed it now has 360 frames of 360.

**The cost.** None known.
