# A join takes over 2 s (open)

**How it shows.** A browser's join over TLS takes over 2 s from a round trip of 120 ms with UDP blocked, and of 200 ms with it open. So does nearly every first visit, which must fetch the player.

**Cause.** A join is over six round trips, and more after a redirect. The page also takes a first answer's four round trips for one, and so waits too long before it tries a WebSocket (`player/carrier.go`).

**Not fixed yet.**

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `far-join`, expected to fail. It shows the round trips, with the Go viewer. The page's extra wait has no test yet.
