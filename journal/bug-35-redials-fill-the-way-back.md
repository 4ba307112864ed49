# A crowd's redials fill its own way back (partly fixed)

**How it showed.** Thirty viewers share 30 Mbps down and 1 Mbps up, with a queue of 2 s on the way up. After an outage of 40 s all stayed dark for the remaining 240 s.

**Cause.** A race dialled every 700 ms for ever and killed the oldest of five dials, so none lived over 3.5 s. Behind that queue no handshake of six round trips could end. Those that were let end then kept the queue full with a Ping every 60 ms and with dials for standbys.

**Fix.** `failover/jam.go`. A race spares the dial that is furthest on. A handshake that goes on slowly, late in a race, is taken for a jam: the other dials are closed, further ones back off at random, Pings slow down, and the standby waits. Silence alone starts no jam.

| Until the last viewer's picture is steady | Before (2 seeds) | After (20 seeds) |
|---|---|---|
| The case above | not in 90 s | 9.0 to 10.9 s |
| With a queue of 1 s | 44 s, and not in 90 s | 6.1 to 7.2 s |
| Joining during an upload of 20 s, from its end | not in 90 s | 6.1 to 13.0 s |
| A lone viewer | 0.5 s | 0.4 to 0.5 s |

By arithmetic, thirty handshakes of about 4.8 kB need 1.2 s of the way back, so with perfect turns all could have a picture in about 2 s. We take five times that: each viewer has several dials under way before it can see the queue.

**What the fix broke at first.** A dial can make a step and then wait: a paused relay's kernel answers its SYN, a browser has its offer ready, and the Go client's began with a step by mistake. So a plain pause or outage had two effects.

- Such a dial was spared, and its age was then held against its relay, which was shunned. On a link with 240 ms of round trip and 5% loss, a kill 0.3 s after all relays woke took 2.6 s to get over, not 1.9 s (medians of 40 seeds). A spared dial now shuns nobody, and is given up before it would time out: 1.9 s again (10 seeds).
- Its next step passed for a jam, and put off the standby by up to 5.3 s. A jam is now forgotten if the active line's round trip never shows it, and to begin a dial is no step.

With those changes the first two rows above are 8.6 to 10.5 s and 5.6 to 6.7 s (20 seeds). `TestADialThatSatOutAPauseDoesNotCountAgainstItsRelay`, `TestNoDialIsSparedUntilItTimesOut`, `TestOneLongWaitIsNoJam` and `TestToBeginADialIsNoStep` fail without them.

**Cost.** For 20 s after a jam the standby is dialled up to 5.3 s after the queue has gone, not 1.8 s after activating. While the round trip is 450 ms or more in those 20 s there is no standby, and a dead relay takes longer to replace. A path that is merely that long can pass for a jam. So can a pause, until a line is active: should the one dial that is kept then fall silent, the next waits 2 s.

**Tests.** `TestRedialsKeepNobodyDarkAfterAnOutage` holds the recovery. `redial-collapse` in `TestThePromisesHoldWhereABugIsKnown` is still expected to fail, on the promise of 2 s.

**Left.** Forty viewers on that line are back in 14 to 17 s (6 seeds), but fifty are not back in 90 s, and nor are thirty on WebSockets (3 seeds each; neither traced): `TestRedialsKeepNoLargerOrWebSocketCrowdDark` is expected to fail on both. Fifty went dark on one seed of three with no outage at all. A race of under six dials never backs off, so when those thirty lose a relay they still take 8 s.

**Also left.** Forgetting a jam that the active line does not show has a price at a round trip of 1.2 s, where there is no picture anyway: after a pause and a dead relay, the worst recovery took 13.4 s, for 9.1.
The unit tests do not notice if that evidence is ignored, or if no dial is spared.
