# Loss on a WebSocket passed for a policer

Found by an attempt to break the fix that it came with.

This came with [the fix that finds a policer over TCP](a-websocket-behind-a-policer.md).

**How it showed.** Near WebSockets that had held their layer stayed on the base layer: with 4% of chance loss, with fades, and behind a short queue (case 23328).

**The cause.** Losses of 4%, or of 1.5% in clumps, counted as a policer's. Where there is none, what arrives between two losses is just the rate that was sent.
So each layer was taken to fill the link, and was left. Every probe and climb read a policer anew, so the belief never lapsed.

**The fix** (`capacity/overrun.go`). Losses must come at least two to a report, as an empty bucket's do. And a reading must stand up: if losses go on for 2 s at under two thirds of it,
or a probe gets 18% more past the bucket, it is taken back, and none is believed for 5 minutes.

The share of 80 s on the highest layer that fits, in the mean of four seeds, 2 ms away unless it says otherwise:

| Link | No policer looked for | Before | After |
|---|--:|--:|--:|
| 20 Mbps, 4% loss | 98% | 0% | 97% |
| 2.5 Mbps, 2% loss | 99% | 74% | 99% |
| 20 Mbps, 6% loss | 94% | 0% | 75% |
| 20 Mbps, 1.5% in fades, 5 ms away | 96% | 41% | 86% |
| 2.5 Mbps, 3% in fades, 12 ms away | 58% | 15% | 35% |
| A policer of 1.35 Mbps, 19 ms away | 4% | 93% | 93% |

On the kernel's own TCP, at 2.5 Mbps and 4% loss, it was 100%, 49% and 98%, in one run each.
Case 23328 was stuck on 9 of 9 seeds. It is now as it was with no policer looked for: stuck on 1, and late on 6.
Case 23989 has another cause, and no policer is read in it: probes pass through a shaper's bucket, and the top layer fails again and again. It is stuck on 2 of 9 seeds without that fix, and on 3 with it.

**The tests.** `TestChanceLossOnANearWebSocketIsNoPolicer`, `TestSegmentsThatAreLostOneByOneShowNoPolicer` and `TestAPolicerThatDoesNotStandUpIsNotBelievedAgainForAWhile` fail without the fix.

**The cost.** A policer whose rate is changed while TCP runs into it can be disbelieved for 5 minutes, and may then carry too high a layer.

**What is left (open).** Fades, and 6% of chance loss, still cost a layer until the reading is disproved, and can again 5 minutes later. `TestFadesCostAWebSocketNoLayer` is expected to fail.
A probe before the layer is left could tell them apart; we did not try it.
