# A clock that was an hour ahead proved LIVE

**Found by** an independent test of the connectors. With `--source-clock`, a camera that was 2 s late was LIVE, at 49 ms.

**Cause.** A report from the future was taken for one with no delay.

**Fix.** A report that is over 100 ms ahead disproves the clock. The agent logs that, and publishes again with the basis `arrival` before any picture is dated by it. The recording takes no time of capture from such a report.

**Tests.** `TestAReportFromTheFutureDisprovesTheSourcesClock` and `TestARestartedPublicationGivesItsOldPublisherNothing`.

**Cost, and what is left.** It stays STREAMING until the agent is started again, since a report that seems right may only have grown late. A clock that is ahead by less than the delay cannot be seen.
