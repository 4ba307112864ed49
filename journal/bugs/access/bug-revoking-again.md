# Revoking a name again ended its new token

Found by an independent test of access.

**How it showed.** Exit status 3 advised running the command again, which revoked the token that had been made since.

**Cause.** Each run is dated anew, as it must be.

**Fix.** `--check` spreads the entry as it stands, and the message names it.

**Tests.** `TestANamesRevocationEndsItsTokensInUseThoughTheirIssuerIsAhead`.
