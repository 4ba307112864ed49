# A new relay said that a peer's session had ended

Found by a tester of the sessions behind a balancer.

**How it showed.** A relay that was restarted without `--peers` was ready after 0.6 s, but until 1.3 s answered 404 to a `PATCH` of a peer's live session. Clients take that for its end, and do not renew it.

**The cause.** It sought the key's owner among the peers of its last sample, which is taken once a second. And it took a key that no known peer had made for nobody's.

**The fix.** It asks its loops for the peers. A well-formed key of no known relay gets 503 in its first 5 s, and for as long as it knows no peer (`server/passon.go`).

**The tests.** `TestANewRelayDoesNotSayThatAPeersSessionHasEnded` and `TestARelayThatKnowsNoPeerDoesNotSayThatAnothersSessionHasEnded` fail without it.

**The cost.** The key of a relay that is dead, and that this one never knew, gets 503 for so long too.
