# A join takes over 2 s (open)

Found by the check in real Chromium and the check on real processes.

**How it shows.** A browser's join over TLS takes over 2 s from a round trip of 120 ms with UDP blocked, and of 200 ms with it open. So does nearly every first visit, which must fetch the player.

**Cause.** A join is over six round trips, and more after a redirect. The page also took a first answer's four round trips for one, and so waited too long before it tried a WebSocket: 970 ms at a round trip of 120 (`player/carrier.go`).

**The page's wait is fixed.** It is at most 350 ms. No more is needed, since ICE takes one round trip and a WebSocket at least two, and ICE's success ends the WebSocket.
The cost is that from a round trip of about 350 ms, a page whose UDP works begins one for nothing. `TestASlowAnswerDoesNotPutOffTheWebSocket` fails without the fix.
The wait also no longer grows when it is the browser that is slow. With twelve players on a quarter of a core, one join in 72 ended on a WebSocket though UDP worked, and none had before.
In one drill of each at a round trip of 200 ms, on a machine that the drill called too busy, Chromium with UDP blocked joined in 2.6 to 2.7 s, for 3.4 to 3.5. With UDP open it takes 2.3 to 2.5.

**The round trips are not fixed yet.**

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `far-join`, expected to fail. It shows the round trips, with the Go viewer.
Through a proxy a join took over 2 s from a round trip of 90 ms. `TestAPageJoinsInTimeThroughAProxy` has that path, and is expected to fail. So far it fails at the first visit, before it comes to the second.
