# A disk from a relay's time alone was trusted

Found by a reading of the code.

**How it showed.** Only in a test. A relay that finds its peers by the bus, restored from before it had any, admitted clients after 5 s with all of them silent.

**Cause.** It knew of no member, so its own list was that of all.

**Fix.** With `--bus-routes`, or with a `--nats` that it cannot reach, it waits for a peer or for the operator's word.

**Tests.** `TestADiskFromBeforeThereWerePeersIsNotEnoughWhileTheBusLeadsToSome`.

**Cost.** A cluster's only relay does not start while its external NATS is down. One that reaches NATS and finds nobody there still starts: nothing tells it of others.
