# A crowd's redials fill its own way back (nobody stays dark; the 2 s are missed)

Found by the search in simulation.

**How it showed.** Thirty viewers share 30 Mbps down and 1 Mbps up, with a queue of 2 s on the way up. After an outage of 40 s all stayed dark for the remaining 240 s.
A first fix, which spared the dial that was furthest on, brought them back in 10 s. Fifty, or thirty on WebSockets, still stayed dark, and so did fifty who only lost a relay.

**Cause.** A viewer with a picture sends 16 kbps, or 33 on a WebSocket. One without sent more, so a queue that had once formed fed itself:

- Every SYN of up to five dials was answered when the link came back, and each drew a hello of 1,650 bytes.
- ICE's checks and DTLS's flights were repeated every 80 and 120 ms, however long the round trip: up to 41 kbps.
- Lines whose Pongs only waited in the queue passed for silent, and drew more dials. Activations were repeated every 80 ms, with two Proofs.
- Behind 350 to 400 ms of queue video comes in scraps, and each gap drew an ICE check: 11 kbps, for good.
- Only a slow handshake counted as a jam. A crowd whose sessions were open, or whose queue was short, never saw one.

**Fix.** A viewer in a jam sends less than one in calm times, so if the crowd's steady traffic fits, the queue drains. [The protocol](../../../docs/reference/protocol.md) has the rules: `failover/jam.go` and `queue.go`, and `session/lag.go` for ICE and DTLS.
Silence alone is still no jam, and dials that get no answer are not slowed.

Seconds from the outage's end until the last viewer's picture has no more gaps of 500 ms; least and most of 20 seeds, and before on one:

| Crowd, way back | Its steady load | The way back allows | Queue of 2 s | 400 ms | CoDel | 50 ms | A relay killed, 2 s | Before, 2 s |
|---|--:|--:|---|---|---|---|---|---|
| 30, 1 Mbps | 47% | 1.2 | 3.2 to 3.6 | 2.6 to 3.5 | 2.7 to 4.1 | 3.1 to 4.3 | 0.8 to 0.9 | 10.0 |
| 50, 1 Mbps | 79% | 2.0 | 4.9 to 5.5 | 4.6 to 6.1 | 4.8 to 6.4 | 8.4 to 14.0 | 1.7 to 6.1 | not in 40 |
| 100, 2 Mbps | 79% | 2.0 | 4.9 to 5.5 | 4.7 to 6.0 | 5.3 to 6.3 | 9.3 to 13.3 | 4.2 to 5.7 | |
| 30 on WebSockets, 1 Mbps | 99% | 0.7 | 3.6 to 4.5 | 3.4 to 3.9 | 3.2 to 4.1 | 4.2 to 9.9 | 3.4 to 7.4 | not in 40 |
| 50 on WebSockets, 2 Mbps | 83% | 0.6 | 2.2 to 2.9 | | | | | not in 40 |
| 100 on WebSockets, 4 Mbps | 83% | 0.6 | 2.2 to 2.9 | 2.2 to 3.4 | 2.9 to 3.7 | 3.5 to 4.2 | 3.2 to 5.0 | |

What the way back allows is the time to carry one handshake each, of 5.1 kB or 3.0 kB, with perfect turns. We take 2.5 to 6 times that behind a queue of 2 s.
A hundred on 1.6 Mbps (99%) took 7.0 to 8.4 s behind queues of 300 ms to 2 s, and on 1.7 Mbps up to 23 s behind 50 ms (3 seeds).

A lone viewer is as quick as before, on 20 seeds and both carriers: at a round trip of 30 ms it is back within 0.8 s of a kill or an outage, and at 240 ms within 1.9 s.

**What the first fix broke.** A dial can make a step and then wait: a paused relay's kernel answers its SYN, and a browser has its offer ready. Such a dial's age was held against its relay, and its next step passed for a jam.
So a spared dial shuns nobody, and one sign is forgotten unless the active line shows a queue. `jam_test.go` and `TestToBeginADialIsNoStep` hold that.

**What the second fix broke.** A lone viewer beside an upload is in a jam too. Each paused relay that it dialled answered the SYN, closed the dial to one that was well, and was waited for 2 s and then 4 s.
With three of four relays paused, behind an upload's queue of 200 or 300 ms, a picture that had taken about 2 s to return took 3.5 to 4.6 s, and on some seeds over 11 s (medians of 20 seeds).
A queue does not make the active line silent. So while it is, and until a dial of the race is slow, a first step closes nothing and is waited on for one and a half round trips.
That gives 1.9 to 3.0 s. Over UDP 10 runs of 40 still take over 3 s, and at worst 4.5 s: a handshake is six round trips of up to 330 ms.
Crowds came back as before, but for a second outage within a jam, where fifty took up to 1.7 s longer, and one run of thirty WebSockets behind 50 ms, which took 9.4 s for 5.0 after a pause (3 seeds each).
`TestAnUploadDoesNotMakeEachPausedRelayCostSeconds` holds it.

The worst of those runs had [given up their standby](../failover/the-last-relay-left.md). With that mended, these many of 60 seeds take over 3 s:

| Upload's queue, and pauses | Before the second fix | Now |
|---|--:|--:|
| 200 ms, three at once | 4, at worst 3.4 s | 2, at worst 3.1 s |
| 300 ms, three at once | 8, at worst 3.9 s | 11, at worst 3.1 s |
| 500 ms, two 8 s apart | 27 | 53 |

Behind 300 ms, the run that we traced dialled 150 ms later than before. Behind 500 ms the picture comes and goes with no fault at all, and at the second pause the new standby is still put off.
Both are the thrift that lets a crowd's queue drain, and a viewer cannot see whose queue it is in. No fix was tried: `TestALoneViewerBesideAnUploadFailsOverInTimeWhenMostRelaysPause` is expected to fail.

**Cost.** For 20 s after a jam a viewer reports 8 times a second and probes every 250 ms. A new standby comes up to 12 s later, and 32 s if the queue stays. Should a dial then stick at a paused relay while there is no active line, the next waits 2 to 6 s.
Somebody else's upload is a jam too, as is the first half minute of a round trip over 400 ms, and a relay that reads late for a viewer with no standby.

**Tests.** `TestRedialsKeepNobodyDarkAfterAnOutage`, `TestRedialsKeepNoLargerOrWebSocketCrowdDark` and `TestACrowdThatFitsItsWayBackComesBackBehindAnyQueue` hold the recovery; `failover/queue_test.go` and the two `lag_test.go` each rule.
Of 33 mutants of the rules in `failover`, its unit tests catch all.

**Left.** `redial-collapse` is still expected to fail, on the promise of 2 s. For fifty on 1 Mbps no system that needs a new handshake could keep it. For thirty one might: the rest is TCP's own needless repeats, and the DTLS flights of those who were answered before the queue grew.
A lost relay costs the larger crowds more than 3 s, since their first second of haste fills the queue (`TestACrowdThatAllButFillsItsWayBackFailsOverInTime`). Behind 50 ms nothing shows the jam but dials that fail, which takes seconds. A page cannot see TCP's steps, and its browser paces ICE and DTLS; no crowd of real pages was tried.

## On real sockets

**How it showed.** With all of the above, thirty Go viewers as real processes on 1 Mbps were whole only 39 s after an outage of 40 s. Each held about 60 sockets, and a lone one with 128 kbps back took 6.6 s.

**Cause.** Go's HTTP client lets a dial outlive its request. So a dial that the client had closed went on repeating its SYN, and sent its ClientHello when the link returned: 1,760 of them. The simulator's closed dials send nothing.

**Fix** (`whip/tether.go`). A request that is given up ends its dial, and resets its connection, so that the kernel repeats nothing either. One that has been lent to another request is spared. Relays dial each other in the same way.

**Cost.** A handshake that ends after its offer was given up no longer serves the next. On real sockets, with one relay or three, joins took as long as before at round trips of 0.3 to 1.5 s. At 2 s, where no picture is fresh, a camera and a UDP viewer got no session in 30 s, for one in 11 to 18 s.
A browser's sockets are its own affair, and a crowd of real pages has not been tried.

**Tests.** `TestAnOfferThatIsGivenUpLeavesNoConnection` and `TestARequestThatIsGivenUpStopsRepeatingItsSYN` fail without it. `TestARequestThatIsGivenUpSparesAConnectionThatWasLentToAnother` guards the other side.
