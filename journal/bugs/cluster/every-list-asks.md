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

**Later, up to 65 relays** (`TestALargeClustersListHasACameraThatBeginsBeforeItsRelayHasMissedABeat`). With 60 and 10,000 cameras, a relay that is asked without pause sorts 20,000 names a second on its loop, 170 at a time.
Of 19 real relays with ten cameras, such a one took 4.7% of a core, for 3.5%. Sixty did not fit on four cores.
The gap itself did not show on those 19: with either build, a complete list lacked a camera for the 0.5 s that a list is shared. Why the old one did so well was not traced.

**Not taken.** The same above 65, where the questions would grow with the square of the fleet. There `age_ms` still allows for the gap:
`TestAVeryLargeClustersListHasACameraThatBeginsBeforeItsRelayHasMissedABeat` is expected to fail.

A healthy cluster's lists used to ask nobody. The test of that made its list just after the beats, so it passes as it was, and is now called `TestAListAsksNobodyWhoseBeatHasJustCome`.
