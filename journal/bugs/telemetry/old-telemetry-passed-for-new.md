# A repeated packet, or a post that had waited, passed for a new position

**Found by** an independent test of the clients and telemetry. A position of 10 s was given as 100 ms old. After a pause of the agent, ages were up to 2 s too low.

**Cause.** A packet renewed its values before it was found to be a repeat. A post was dated when its handler ran.

**Fix.** A packet whose values have all come before, with its time, changes nothing. A post that is read just after a stall is as old as the stall, and still goes only with later pictures.

**Tests.** `TestARepeatedPacketRenewsNoValue`, `TestAPostThatWaitedThroughAPauseIsAsOldAsThat` and `TestOnlyWhatIsReadJustAfterAStallMayHaveWaitedThroughIt`.

**Cost, and what is left.** A fresh post in the 300 ms after a stall is overstated.
