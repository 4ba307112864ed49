# Bug 43: relays whose one seed was dead stayed isolated

Found by the review of the camera's side, the second run of the reviews' cases and the review of the relay.

**How it showed.** Three relays named only the first in `--bus-routes`. It died, one of the others restarted, and the two that were left never heard each other again.

**Cause.** NATS dials a broken route again only from the end that first dialled it. If that end restarts, it knows only the dead seed.

**Fix** (`bus/rejoin.go`). Each embedded server's name says where it takes routes. When one goes missing, the others add it to their own routes, for an hour.

**Cost.** A dial a second to each relay that has gone, for that hour. A relay that was never part of the cluster still needs a live seed.

**Test.** `TestServersWhoseOneSeedIsDeadFindEachOtherAfterARestart` (`internal/server/bus`).
