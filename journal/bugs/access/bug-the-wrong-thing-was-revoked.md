# A confirmed revocation had revoked nothing

Found by an independent test of access.

**How it showed.** So it was with a `jti` that looked like a stream key, a token wrapped into lines, a key in capitals, a misspelt name, and a token from an issuer whose clock was ahead.

**Cause.** Each was saved under an ID or a date that no holder had.

**Fix.** `--id` revokes both kinds. White space is dropped from tokens, and the relay parses keys. A name's receipt counts the sessions that it ends. Relays report the name's tokens that are in use and dated later, and those are revoked by ID. A margin of time was rejected, since it would end the holder's next token.

**Tests.** `TestATokenThatIsWrappedIntoLinesKeepsItsID`, `TestANamesRevocationEndsItsTokensInUseThoughTheirIssuerIsAhead`, `TestOnlyAnOperatorRevokesAndAGatewaySeesOnlyStreamKeys`.
