# A dead gateway was forgotten at a rolling restart

**Found by** an independent test. `/api/cluster` was complete and lacked it, though a silent gateway stays listed for an hour.

**Cause.** Its last report was only in the memory of the relays that it had asked.

**Fix.** The reports are saved beside the members, as edges' are. The last release passes over those entries.

**Test.** `TestARelayRemembersAGatewayAcrossItsRestart`.

**Cost.** The members' file is written when a gateway's state changes, and about once a minute otherwise.
