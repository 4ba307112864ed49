# An edge's seats kept `NoRoomForAFailure` quiet

**Found by** reading the alerts, and shown with `promtool`: 650 viewers on two relays of 600 seats raised nothing once an empty edge was scraped too.

**Cause.** The rule added up every relay's seats, though no viewer fails over between a cluster and an edge.

**Fix.** It leaves out relays that have an edge token, unless it sees no others.

**Test.** Two cases in `deploy/alerts_test.yaml`, which `promtool` runs and `make test` does not.

**Cost.** An edge that is scraped with its cluster has no such alert of its own. No metric says which relays make up one edge.
