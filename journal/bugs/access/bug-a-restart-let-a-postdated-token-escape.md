# A restart let a postdated token escape its name

Found by an independent test of the operator's tools.

**How it showed.** A portal's clock was ten minutes ahead. After a rolling restart, `revoke --name` was confirmed, and a token that every relay had been shown went on working.

**Cause.** Relays remembered such tokens only in memory.

**Fix.** They are kept in `postdated.json`. A second test lost that with its relay, so two peers are given each at once, and all at a drain. Each is kept until an hour after its `iat`: a revocation from then on is dated after it, and one from before has had that long to arrive. To refuse such tokens was rejected, since a portal with a wrong clock would have no viewers.

**Tests.** `TestNoRestartLetsAPostdatedTokenEscapeItsName`, `TestAPostdatedTokenIsRememberedThoughTheRelayThatSawItIsGone`.

**Cost.** A kill loses a sighting that no peer has been given yet.
