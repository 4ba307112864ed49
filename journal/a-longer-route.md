# A longer route passed for a queue for minutes

**How it showed.** In [bad spells](recovery.md). A route grew by 80 ms each way, and the viewer had its layer back only after more than two minutes.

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

**The cost.** The third row: a viewer that probes again has the troubles of any far one beside steady traffic. And where steady traffic leaves just less than the base layer needs, its queue is level too.
The first fix probes there, and `steady` broke on 10 seeds of 40, for 5.

**The tests.** `TestALongerRouteDoesNotKeepAViewerLow`. `TestARouteThatGrewInADipDoesNotKeepAViewerLow` fails without the first fix.
`TestOnlyAStepInDelayThatStaysIsTakenForALongerRoute`, and `longer-route-beside-others` and `longer-uplink` in `scenarios/regressions`, fail without the second.

**What is left (open).** A route that grows by smaller steps, or under a queue, is still written off slowly. `route-grows-by-steps` is expected to fail. To write off any level delay has not been tried; a real queue can be level too.
