# A player with no transport-wide feedback

**How it showed.** Four of four stock WHEP players that sent only receiver reports stayed on the base layer, on links of 2 and 6 Mbps. Layers were chosen from transport-wide reports alone.

**What such a player does tell.** A receiver report names the highest packet that has come. The next had not, so its age, less the shortest round trip, is a lower bound on the queue.
That needs no sender report. NACKs tell of losses without waiting for a report (`feed/reception.go`).

| To climb | |
|---|---|
| Try the next layer | It is three or four times as fast, and the news may be a second away: seconds of queue. Not built |
| Go by REMB | Not all send it, and it grows only with what is sent. Not built |
| Pad by a step for each calm report | Chosen (`bwe/coarse.go`). A step can build only 150 ms of queue before the next report. The selector and its ceilings are the usual ones |

**In virtual time,** for five minutes on links of 400 kbps to 8 Mbps, with queues of 30 ms and 1 s, and a report each second:

| | The first form | Kept |
|---|--:|--:|
| The middle layer, and the top, on 8 Mbps | 14 s, 23 s | the same |
| Changes of layer on 1,350 kbps with a short queue, where the middle does not fit | 6, and 12 at 2% loss | 0 |
| Frozen at worst, on a steady link with no loss | 1.0 s | 0.3 s |
| The same at 2% loss | 2.3 s | 0.8 s |
| Padding at worst, as a share of video | 57% | 14% |
| A fall from 8 to 2 Mbps, with the short queue | 0.9 s frozen | 1.0 s |
| The same with the long one | 55 frames over 400 ms old | the same |

The first form doubled its wait from 8 s, began each try from the layer's own rate, and took a loss at its face value. But a full link drops padding too, of which no report tells.
The three were changed together.

**With aiortc 1.4,** in a namespace behind a token bucket, for 55 s each:

| Link | Its picture | Frozen |
|---|---|--:|
| 8 Mbps | 360p at 17 s, 720p at 24 s | 0 |
| 2 Mbps | 360p at 14 s | 0 |
| 700 kbps | 180p | 0.2 s |
| 8 Mbps, and 2 from 40 s | 720p at 24 s, 360p at 41 s, and needlessly 180p at 42 s | 1.1 s |

**The cost.** A player that was safe on the base layer now meets those freezes, and late frames after a fall.
With reports 5 s apart the steps are 4%, so the middle layer takes 3.5 minutes, with about as much padding as video meanwhile.
It cannot take part in a crowd's ramps, so at a site of stated capacity it stays on the base layer, as does one that reports nothing.
