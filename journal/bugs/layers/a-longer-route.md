# A longer route passed for a queue for minutes

Found by a developer, with the generated bad spells.

**How it showed.** In [bad spells](../../decisions/lab/recovery.md). A route grew by 80 ms each way, and the viewer had its layer back only after more than two minutes.

**The cause.** The extra delay passes for a queue, and is written off at a third of a millisecond a second. A probe stops at 40 ms of queue, so each stopped at its first report.

**The first fix.** After searches in vain, a delay that is level and loses nothing is the prober's zero. Without those two conditions it probed beside a download too, and `rfc8867/5.6-long-tcp` froze more often.

That left the other readers. The level delay also passed for a download's, beside which no layer is blamed for a break. So beside steady traffic a viewer took a layer that overloaded its link, and kept it through
freeze after freeze; and the first fix let it get there more often. A camera whose own route had grown held layers back.

**The second fix.** A step of 25 ms or more from one packet to the next, which then stays level for 2 s, becomes part of the route (`path/detour.go`). It moves from the queue to the round trip, so their sum is as it was.
The first fix stays, for a step that a queue has hidden.

| Seeds that break a promise | neither fix | the first | both |
|---|--:|--:|--:|
| 100 ms more, beside traffic that leaves 820 kbps | 12 of 40 | 28 | 0 |
| 50 ms more, four viewers with 0.5 to 1.6 Mbps left | 12 of 40 | 14 | 0 |
| The same with 100 ms more (22 break if the route was always so long) | 3 of 40 | 10 | 11 |
| A camera's route grows by 70 ms | | 6 of 10 | 0 |

**The cost.** The third row: a viewer that probes again has the troubles of any far one beside steady traffic. It goes by the link: with four viewers on 3 Mbps, 8 seeds of 40 break, for 1; on 2 Mbps 3 do, for 11.
It is the second fix's doing as much as the first's. `far-beside-steady-traffic` is expected to fail; no fix was tried.

**Each fix took a real queue for a route.** Both queues overflow, which a route does not.

- A flood fills a queue at once, and keeps it level. A camera at a round trip of 265 ms wrote it off, and was then [dark after the flood](../publishers/a-far-camera-after-a-flood.md) on 12 seeds of 20, for 2.
  Now no step is written off while more is lost than is usual, and it is 2 again. A fixed limit of 1% was tried: with 2% of loss, a camera whose route had grown then held layers back on 15 seeds of 20, for 2.
- Where steady traffic leaves just less than the base layer needs, the queue overflows only now and then. The first fix probed in between, and with twelve such viewers `steady` broke on 20 seeds of 30, for 5.
  Now the loss of the last 10 s counts too, and it is 5 again. Those are open, as `just-under-the-base-layer`. The cost: with 2% of loss, a step that a queue has hidden keeps a viewer low, as it did before either fix.

No frame was late beside such queues: floods, falls, BBR and sixteen downloads, for viewers by UDP and WebSocket, with and without `--max-asymmetry`, and for cameras.

**The tests.** `TestALongerRouteDoesNotKeepAViewerLow`. `TestARouteThatGrewInADipDoesNotKeepAViewerLow` fails without the first fix.
`TestOnlyAStepInDelayThatStaysIsTakenForALongerRoute`, and `longer-route-beside-others` and `longer-uplink` in `scenarios/regressions`, fail without the second.
`TestAFullQueueIsNotTakenForALongerRoute` and `TestAQueueThatOverflowsNowAndThenIsNotLevel` have the real queues.

**The third fix** is for a route that grows by smaller steps, or under a queue. A delay of 40 ms or more is written off once its least in each half second has stayed within 3 ms for 4 s, with no loss.
`route-grows-by-steps` broke on 20 seeds of 20, and now on none of 80: `TestARouteThatGrowsBySmallStepsKeepsNobodyLow`, and `TestADelayThatCameGraduallyIsALongerRouteOnlyIfItStaysFlat`.
To allow the usual loss took the full queue of `just-under-the-base-layer` for a route, and it broke on 30 seeds of 30, for 5.
The first fix stays, for links with too much jitter to be so flat. A real queue that is so flat is written off too, and then counts toward a frame's age as distance does.

**What is left (open).** With 4 ms of jitter the same steps still break 5 seeds of 6, and with 1% of loss all six: `jittery-route-grows` and `lossy-route-grows`.
