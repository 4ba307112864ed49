# A restart let a postdated token escape its name

Found by an independent test of the operator's tools.

**How it showed.** A portal's clock was ten minutes ahead. After a rolling restart, `revoke --name` was confirmed, and a token that every relay had been shown went on working.

**Cause.** Relays remembered such tokens only in memory.

**Fix.** Those whose `iat` is still to come are kept in `postdated.json`. The rest need no keeping, since a revocation from then on is dated after them.

**Tests.** `TestNoRestartLetsAPostdatedTokenEscapeItsName`.

**Cost.** A kill loses the last second of sightings.
