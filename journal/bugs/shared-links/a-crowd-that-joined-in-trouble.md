# A crowd that joined while its host was slow stayed a layer low

This was left by [an earlier fix](after-a-busy-host.md), and `crowd-outlives-its-bottleneck` shows it. On that scenario's seed, 13 viewers of 14 were low once the host had recovered, and were so 170 s later.

**The cause.** One member had leftovers, and filled its own link in each ramp. That passed for a full fair queue, and the share fell from 2.8 to 1.7 Mbps even while the host was slow.
Such a member repeated the ramp alone only if it had once been without neighbours. And the group started afresh only when three had left at once, which one cannot do. It gave the leftovers to the next, who read the same.

**The fix.** Any such member repeats the ramp alone. The group starts afresh when all who read alike have left, if they are under three.

| seeds 1-16 | seeds that break | good picture |
|---|--:|--:|
| before | 15 | 82.7% |
| all repeat it | 8 | 95.5% |
| and fewer need leave | 5 | 98.4% |

**The test.** `TestNobodyStaysLowForLongWhereABugWasPartlyMended`.

**The cost.** Behind a true fair queue, a member with leftovers and no address in common may repeat a ramp alone. It was not run on real processes.

**The rest.** On a third of the seeds some were still low after 30 s. A member repeated only every other ramp, those that all viewers take part in. But a group takes part in any ramp as one, so it now repeats either kind.
That holds on all of seeds 1-40, as `TestACrowdSeldomOutlivesItsBottleneck` shows of twenty. But 13 of 220 break, so the scenario is still open. To start the group afresh at the first who leaves gained nothing: 6 of 16 broke.
