# Four things that outlasted their grounds

Found by the security review.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A pull that was opened with an overheard credential still had video 12 s after that expired | A relay's pass had no expiry | It has its credential's, and relays renew their pulls every minute | `TestAnOverheardCredentialIsNoUseOnceItHasExpired`, `TestARelayRenewsItsPulls` |
| A viewer was fed with no seat: unlisted, and outside `--capacity` | A seat went after 3 s of silence, but a lease could be 5 s, and reports alone prolong one | No lease is longer than 3 s. One that has lapsed is renewed only by a Ping, which asks for a seat | `TestWhoeverIsSentVideoHasASeatAndIsListed` |
| A token for one session held five | A renewal left the session in the count of the token that opened it | It moves to the new token's count, or gets 429 | `TestARenewalCountsTowardItsTokensSessions` |
| 5,800 connections a second to the media port held 400 MB, though all were closed | Each was kept for 3 s by its timer | The timer stops with the connection | `TestAStrangersClosedConnectionIsLetGoAtOnce` |

At first a relay renewed all its pulls at once, each on a new connection. On two cores, 1,000 such TLS handshakes kept another goroutine waiting for 0.5 s,
and that would have come every minute. Now four at a time go to each relay: `TestManySessionsAreRenewedAFewAtATimeAndASilentRelayHoldsUpNone`.
Each of the four then stopped at its first failure, so when one request in fifty failed, 767 of 1,000 pulls would have lapsed within half an hour. They now stop
only when that relay has answered nothing for 10 s: `TestAFewFailedRenewalsDoNotCostTheRestTheirs`.

**Cost.** One request a minute for each session between two relays. Their clocks must now agree to within nine minutes, and not ten.
An older relay does not renew, so while a cluster has both, its pulls from a newer one end after ten minutes, and are dialled again.
Our own viewers never ask for a lease of over 1.5 s.
