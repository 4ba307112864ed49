# A relay with no keys ended clients that had others to try

Found by a tester of the operator's tools.

**How it showed.** Three cameras of nine, given three relays, exited for good, since the first that they tried had an empty key file. Its `/readyz` said that it was starting or draining.

**The cause.** It answered 401, and a client that joins does not try a bad token again.

**The fix.** While another relay is ready it answers offers with 503, and `/readyz` says why.

**The test.** `TestARelayWithNoKeysSendsClientsOnAndDoesNotEndThem` fails without it.

**The cost.** None. With no other that is known to be ready, as without NATS, the answer is still 401.

**What is left.** A relay that has keys, but not the token's, still ends a client that tries it first. To ask for two refusals was tried, and breaks `TestABadTokenIsNotTriedAgain`: a refusal with its reason is what is promised there. `TestAJoinOutlivesOneGivenRelayWithTheWrongKey` is expected to fail.
