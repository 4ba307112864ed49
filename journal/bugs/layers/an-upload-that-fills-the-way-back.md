# An upload fills a deep queue on the way back (mended for near viewers on UDP)

Found by the check of the promises on real processes.

**How it showed.** One viewer, 2 Mbps down and 1 Mbps up, and no fault. Another machine behind its router starts one Reno upload. The way toward the viewer stays clean.
Behind a queue of 1 s a WebSocket was frozen 93% of the time. A UDP viewer froze for 1.5 s, and behind 1.5 s it could stay dark.

**Causes.**

1. The upload fills the queue in about a second, and reports come too late to renew the lease. The viewer did lengthen that, but only once it had all but lapsed, by a Ping that had to cross the same queue, and only to 1.5 s.
   A lapse ends a WebSocket, and can make a UDP viewer move.
2. A session that began behind the queue never saw a short round trip. Its relay reckoned that every frame would seem that much older to the viewer, and sent none. But the viewer's bound on the camera's clock was from before the queue, and still good.
   So any failover there was dark too.

**Fix.**

1. `viewer/stretch.go`. When Pings wait in a queue that grows fast, video flows, and no standby is prompt, the viewer grants 2 s at once. After that the lease follows the round trip, up to 2.3 s, and is back to its usual length within about 4 s of the queue's end.
   The viewer counts on a longer lease before it asks for it, and on a shorter one only when the relay has answered with its epoch. So there is still one feed.
2. `viewer/transit.go`. A Ping can say how much older frames really seem to the viewer. It does so only if no round trip of the session has come within 200 ms of that. The relay plans by it. The viewer's gate is unchanged, so no frame is shown later than before.

In simulation, on 20 seeds, when a lease could still grow to 3 s. The first figures are of 48 s with no fault; the failover is a relay killed 28 s into the upload.

| Queue | Seeds that froze, before | Now | Frozen at worst, before | Now | Failover's median, before | Now |
|---|--:|--:|--:|--:|--:|--:|
| UDP, 300 ms | 0 | 0 | | | 1.1 s | 1.1 s |
| UDP, 500 ms | 0 | 0 | | | 1.3 s | 1.3 s |
| UDP, 700 ms | 1 | 0 | 0.9 s | | 17 s | 1.4 s |
| UDP, 1 s | 20 | 0 | 45 s | | 16 s | 2.2 s |
| UDP, 1.5 s | 20 | 0 | 7.5 s | | 16 s | 2.6 s, and once 3.7 |
| WebSocket, 300 ms | 0 | 0 | | | 1.1 s | 1.4 s |
| WebSocket, 500 ms | 2 | 2 | 1.7 s | 0.4 s | 1.8 s | 1.9 s |
| WebSocket, 700 ms | 12 | 5 | 46 s | 3.5 s | 15 s | 2.1 s |
| WebSocket, 1 s | 20 | 13 | 46 s | 9.4 s | 8.4 s | 6.1 s |
| WebSocket, 1.5 s | 20 | 18 | 46 s | 16 s | 6.3 s | 6.7 s |

On real processes, at 15 ms each way, no UDP viewer froze, behind 200 ms to 1.5 s. Seven WebSockets behind 1 s were frozen for 0.4 to 16% of a minute, and three behind 500 ms for up to 0.5%.

**Cost.** A longer lease is a slower failover. For up to about 4 s after the way back has suddenly gained 150 ms or so, as when a cellular uplink stalls, the lease is 2 s for 0.9.
Behind a standing queue a WebSocket's is two round trips and 600 ms, and its failover beside a queue of 300 ms takes 0.3 s longer. A Ping that has a `transit` is up to 16 bytes longer. An older relay ignores it.

**Tests.** `TestAnUploadThatFillsADeepQueueFreezesNobodyOnUDP` and `TestMostWebSocketsOutliveAnUploadThatFillsADeepQueue` fail without the first fix, and `TestAFailoverBehindADeepQueueDoesNotTakeItForDistance` without the second.
`TestAnUploadThatHasEndedDoesNotSlowAFailover` and `viewer/stretch_test.go` hold the way back to the usual lease.

**Three faults of the fix,** found by a tester of it on real processes. Each has a test in `viewer/stretch_test.go` that fails without its mend.

| How it showed | The mend | Now |
|---|---|---|
| A lease of 3 s outlasted a short upload, and a failover then took up to 3.3 s | It is at most 2.3 s | At most 2.6 s, up to 50 ms each way |
| At 55 ms or more each way, most uploads froze a viewer, where only the first had | A lease that has lapsed is cut back only to 1.5 s | Only the first |
| A session that began just as an upload did was told no `transit`, and was dark until that ended | The newest round trip counts too | None was; 2 of 15 still froze again over 3 s after the kill |

**A fourth,** found by a tester of those mends. At 80 to 100 ms each way, a failover just after an upload could take 3.3 s, where none had taken over 2.
The longest stretch is now at most 2.8 s less the failover's round trips: two on UDP, and three on a WebSocket. `TestAFarViewerFailsOverInTimeJustAfterAnUpload` fails without that.

| A WebSocket's late failovers, of 160 in simulation | 100 ms each way | 115 ms | 135 ms |
|---|--:|--:|--:|
| Before | 6 | 11 | 23 |
| **Three round trips** | **4** | **1** | **18** |
| Four | 2 | 4 | 28 |
| Five | 4 | 4 | 38 |

A shorter lease lapses more often, so more does not help. Those that we traced of the rest are the first case below. On UDP none of 80 was late in simulation, before or after, and at 135 ms the slowest takes 2.8 s for 2.9.
The time frozen during a long upload rose by at most 5%. This was not run again on real processes.

**Left.**

- A far WebSocket that the upload has reset goes to its standby, and takes over 3 s to dial another. If it loses that relay too meanwhile, the failover takes up to 4.6 s.
  `TestAFarWebSocketThatAnUploadHasResetFailsOverInTime` is expected to fail.
- A failover or drain just as an upload begins can freeze a UDP viewer.
- A WebSocket can still be reset as the queue fills: the first Ping to ask comes too late, or acknowledgements stop for so long that video is due while it waits for TCP's window. The next connection must then open its window at a round trip of a second,
  and is often reset too. `TestAnUploadThatFillsADeepQueueFreezesNoWebSocket` is expected to fail.
- A viewer that joins behind the queue, or hops to another camera, has no round trip by which to prove a frame on time, so it must show none. `TestAViewerThatJoinsBehindADeepQueueHasAPicture` is expected to fail.

**Tried.** To begin with 3 s in place of 2 kept no more WebSockets. To give the next session the stretched lease from its start made their failovers slower: a median of 8.7 s for 6.1 behind 1 s, and 14 s for 6.7 behind 1.5 s.

## Further away

From about 50 ms each way, an upload's start froze a UDP viewer for 1 to 3 s.

**A wrong guess:** that the lease alone was to blame. With one of 2.9 s from the start, most still froze. The feed took all that was unreported for a queue on the way *there*, and slowed its frames to their deadline.
So it now allows for reports that keep coming later (`feed/silence.go`). And a far viewer stretches its lease at the first sign of a queue on a way back that was empty, without waiting for its standby, which is pinged once a second (`failover/onset.go`).

| Seeds of 20 that froze behind 1 s, at 50, 80 and 115 ms each way | UDP | WebSocket |
|---|---|---|
| Before | 11, 20, 20 | 15, 20, 20 |
| A lease of 2.9 s | 6, 19, 20 | 7, 10, 19 |
| The feed's allowance alone | 6, 12, 13 | 10, 18, 20 |
| A stretch alone, for any Ping that is 150 ms late | 3, 19, 20 | 10, 17, 20 |
| Both, for any that is 75 ms late | 0, 0, 0 | 3, 3, 4 |
| Both, for a measured queue where there was none | **0, 0, 4** | 3, 7, 8 |

The fifth would stretch at every lost Ping, and at a cut of the way back, so failovers would be slower. The last is kept, for UDP only.
[On a WebSocket](an-early-stretch-for-websockets.diff) at 115 ms it made 33 failovers of 100 around a short upload take over 3 s, for 9. On UDP none of 200 did, before or after.

**What that broke.** A relay that is slow to read its Pings gives the same first sign: a step of 76 ms, where uploads gave 75 to 130. A far viewer then stretched its lease, and if that relay died, failed over in 2.1 s.
It showed as a changed 8th schedule of random faults. The relay knows how long it held a Ping, so a bit in the Pong now says so, and that schedule runs as it did.
The freeze that the changed run met is not mended: a chance loss, on a link that only just fits its layer, while reports are 210 ms late.
