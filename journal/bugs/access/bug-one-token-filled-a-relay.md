# One token with no `sessions` kept all others off a relay

Found by a review of the security page. A portal's tokens have no `sessions` unless it adds them.

**How it showed.** On the real programs, twice over. Fifteen viewers shared a token on two relays of six seats, and another token's viewer had no picture in 14 s, three times. And 2,048 abandoned offers, made in under 2 s, had every other offer refused.

**Cause.** Seats, CPU, sessions and handshakes each had one bound for the whole relay, and went to whoever came first.

| Option | Outcome |
|---|---|
| A default of 64 | Cuts off the offices and gateways that the guide told to share a token |
| Keep some seats from such tokens | A relay with one token would never reach its `--capacity` |
| Whoever holds most gives way, as with connections | Two offices on a full relay would keep unseating each other's viewers |
| **It has a share, and borrows the rest** | Chosen |

**Fix.** The share is 64 seats, or half the capacity if that is less. A viewer whose token is under its share, and who would be refused for want of a seat or of CPU, takes the newest seat of the token that has borrowed most. The loser is then at its share or above, so it cannot take that back. A standby unseats nobody until it is activated, nor does a viewer who can be sent to a free seat.
Sessions and handshakes are plentiful, so there a borrower is only kept from the last quarter. Its viewers may each send 100 messages a second, and share what 64 could send beyond that. The same two runs then gave a picture, and a killed relay cost that viewer 0.8 and 0.4 s.

**A fault of the fix,** found by an independent test of it. The seat was taken at the offer. So abandoned offers, and a viewer of a misspelt camera, unseated viewers, even while only reservations filled the relay. It is now taken once the session has opened and asks for video, after any reservation, and a viewer of a missing camera is not let in that way.

**Tests.** `internal/relay/holders_test.go`, and `TestATokenWithNoLimitKeepsNoOtherOffARelayThatItHasFilled`.

**Cost.** On a full cluster, a viewer of a large shared token can lose its picture to a newcomer. Such a token has 1,536 handshakes at once, for 2,048. The lab has no tokens, so no packet of it moved.

**Not bounded.** The video that a token's many cameras publish, and datagrams before they are decrypted. Each session has its bound on both.

The same test found [a viewer that could not reach the free seat](../cluster/bug-a-lent-seat-behind-a-cut.md).
