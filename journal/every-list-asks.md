# Lists lacked a camera that began just after its relay had lost NATS

**Found by** a tester of the relays, and [left open](a-camera-between-two-claims.md) for its cost.

**Cause.** A list asked only the peers whose beats were late, which takes 1.25 s to show.

**Fix.** With up to 17 relays, each list asks them all, and adds what their beats have not told. A list is still shared for 0.5 s.

| Three real relays, eight losses of NATS each | The longest that a complete list lacked a camera |
|---|--:|
| Before, in two runs | 0.5 and 1.0 s |
| Asking all | 0.0 s |

**Test.** `TestACameraThatBeginsBeforeItsRelayHasMissedABeatIsListed`.

**Cost.** A list takes a round trip to the furthest peer, or 0.3 s if one is silent, which is then left out for 5 s. A relay that is asked without pause asks each peer twice a second.

**Not taken.** The same in a larger cluster. With 60 relays and 10,000 cameras, each relay would read and sort 20,000 names a second, on the loop that carries its video. There `age_ms` still allows for the gap:
`TestALargeClustersListHasACameraThatBeginsBeforeItsRelayHasMissedABeat` is expected to fail.

A healthy cluster's lists used to ask nobody. The test of that made its list just after the beats, so it passes as it was, and is now called `TestAListAsksNobodyWhoseBeatHasJustCome`.
