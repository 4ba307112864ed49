# Webhooks fell ever later while the first relay could not reach the receiver

**Found by** an independent test of the core. Six events of one camera came 31 to 104 s late, though three relays of four could deliver.

**Cause.** The others began to try an event 30 s after it had become its camera's first, and forgot each time who had got through.

**Fix.** The relay that delivered the latest event sends whatever has waited for 5 s, until another delivers one (`webhook/turn.go`).

**Not taken.** To count the 30 s from the event's making. That bounds the delay, but every event would still be 30 s late for each relay that is blind.

**Test.** `TestARelayThatReachesTheReceiverSendsUntilTheJudgeDoesAgain`.

**Cost.** One more relay may call a receiver that is down, and send a duplicate of a backlog's events when it is back. They have the same ids.
