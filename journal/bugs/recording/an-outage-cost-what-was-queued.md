# A real outage cost what the camera had queued

**Found by:** an independent test of the fix for stalls.

**How it showed.** After 15 or 30 s of dropped packets, the agent's new call came through first, and it hung up on the old one before TCP had sent again. All of the outage was lost.

**Cause.** The old connection was given at most 10 s, because the new one's units waited in memory meanwhile. TCP's wait doubles up to two minutes. And the usual keepalive ends any connection after 150 s.

**Fix.** Nothing waits now: the recorder has a cutter for each connection, and writes both. So the old one can be kept for as long as its sender may wait, a pusher's too. Keepalive allows ten minutes. The first try still lost one frame at the seam, since 0.1% of the outage had been put down to the clocks' drift. A longer wait with the units held was rejected, since `kill -9` would have cost all of it, and 64 MiB is only a minute at 8 Mbps.

**Tests.** `TestAConnectionIsRecordedAtOnceBesideWhatTheLastHadQueued`, `TestAReplacedConnectionIsKeptUntilItsSenderHasTriedAgain`, `TestAConnectionOutlastsAnOutageOfTenMinutes`.

**Cost.** A camera may have three connections for up to two minutes. The time between two connections is not known, unless the old one ends during the new one's first piece.

**An independent test of the fix found two more faults.** That time was first listed as a hole, so a relay answered 404 for video that it served seconds later. And the old connection was ended at its successor's keyframe, though only it can show the B-frames that lead an open GOP, or a refresh (`TestAReplacedConnectionBringsTheBFramesThatLeadItsSuccessorsKeyframe`).
