# A stall cost the recording all that was queued

**Found by** an independent test of recording. After a stall of 4 s in the link, or a pause of the agent or the gateway, the source was hung up on with its video unread.

**Cause.** One watchdog stood for the decoder and for the connection, and it counted the time in which we did not run.

**Fix.** A watchdog counts in ten steps, so a pause is one step (`watchdog.go`). While a source is recorded, a silent or late connection is read on as another is sought (`line.go`). If that brings video, the live picture takes it at once. The recorder takes it when the old one has brought all that was filmed before it (`changeover.go`). A source that pushes is never hung up on for lateness, since only it can call again.

Two other designs were weighed, and not built. Recording the old connection for good beside a live one doubles the link's load. Recording the new one first, and the old one's rest afterwards, would date that rest by its late arrival.

**Tests.** `TestNeitherAStallNorTheDecodersEndCostsARecordingAnyUnit`, `TestAPauseOfOursIsNotTakenForASilence` and `TestALateConnectionIsRecordedUpToWhereItsSuccessorBegins`.

**Cost, and what is left.** A recorded pusher, pipe or HTTP source with a backlog has no live picture until it catches up. The changeover first held the new connection's units in memory, [which did not last](an-outage-cost-what-was-queued.md). Where ffmpeg reads the source, a silence of over 20 s still ends the connection.
