# What the fixes of the live picture cost the populations

244ad1e0 is set beside a build with all the fixes up to [the slow viewer's second](../shared-links/a-level-that-was-only-watched.md). They were not measured one by one.

| population | cases | broken, by either reading | good picture | frozen |
|---|--:|---|---|---|
| `links`, seeds 1-10 | 190 | 10.5% in both | 96.16% in both | 2.25% in both |
| `crowds` | 120 | 5.8% in both | 99.77%, now 99.76% | 0.03% in both |
| `faults` | 140 | 4.3% in both | 99.50% in both | 0.46% in both |
| `cameras` | 130 | 1.5%, now 2.3% | 99.66% in both | 0.05% in both |
| `search/cluster`, 930001-930200 | 200 | 14.5% in both | 97.34% in both | 2.58% in both |
| `search/crowds`, 930001-930024 | 24 | 20.8%, now 16.7% | 99.09% in both | 0.60% in both |

So one camera's case newly breaks `base_flows`, and one crowd's is mended. The other kinds of search were not run.

That case is seed 3 of `cameras/shaped-uplink`, whose 377 kbps only just carry the base layer. Its luck was redrawn: with its links kept, 12 of seeds 1-40 break at 244ad1e0, and 10 now. Its padding has grown, from 0.9% to 2.1%, which was not traced.

**On real sockets**, `steadycast bench --settle 14s --measure 10s` ran three times for each commit, in turn, on a machine of its own.

| Commit | Viewers for each core |
|---|---|
| `244ad1e0` | 457, 533, 524 |
| `da9881f4`, with the first two thirds of the fixes | 457, 469, 508 |

The median is 10% lower, and the ranges overlap.
A later pair gave 485, 516 and 486 for `244ad1e0`, and 452, 535 and 459 for `0262fad3`: 6% lower, with 10% more CPU over the whole run.
A third gave 449, 449 and 502, and 480, 416 and 444 for `b479c096`: 1% lower, with 4% more CPU.

## The later fixes

b479c096 is set beside a build with the fixes for [thin links](../layers/repairs-kept-a-thin-link-full.md), [slow cameras](../layers/slow-cameras-lost-their-layer.md), [a proxy's dips](../tcp/a-proxy-that-runs-bbr.md), routes, policers and far climbs. It also has those for slow failovers and edges.

| population | cases | broken | good picture | frozen | padding |
|---|--:|---|---|---|---|
| the survey, seeds 1-10 | 580 | 35 in both | 98.50% in both | 0.87%, now 0.86% | 2.7%, now 2.8% |
| its `crowds` | 120 | 6 in both | 99.78%, now 99.75% | 0.03% in both | 4.7% in both |
| `search/cluster`, 930001-930200 | 200 | 14.0% in both | 97.34%, now 97.33% | 2.58%, now 2.59% | 2.1% in both |

The survey has few of the cases that were mended, so it shows their cost, and not their gain.

Two of the gate's figures are all but at their limits, in both builds: the faults' good picture is 0.995003 against 0.995, and the links change layer 0.479 times a minute against 0.48.

## Crowds, and two more failovers

28d6edf0 also has the fixes for [a second loss beside an upload](../failover/a-second-loss-beside-an-upload.md) and [a far failover](../failover/a-failover-that-needs-a-credit.md).

| `search --crowds --seeds 930001-930060` | broken | good picture | frozen |
|---|--:|--:|--:|
| 244ad1e0 | 14 | 97.03% | 1.12% |
| 1d97320e | 14 | 96.93% | 1.06% |
| 28d6edf0 | 14 | 96.93% | 1.06% |

Since 244ad1e0, 930003 and 930057 are mended, and 930029 and 930039 newly break `base_flows`. The loss of good picture is that of 930040, from 52% to 44%. None of those was traced.
At 28d6edf0 the survey and `search/cluster` have the figures above.

The scenarios of the slow viewer in an office, and the four of edges, each keep every promise there on seeds 880001-880020.

## A lead that was not reproduced

Three viewers were once on the base layer for 0.7 s after a takeover, with a wrong reason. In six simulated takeovers a viewer kept the top layer, and was told for 1 to 2 s that frames were late or missing.

On real sockets again, `244ad1e0` carried 437, 548 and 517 viewers for each core, and `5ac18e90` 417, 466 and 527: 10% lower at the median, with 6% more CPU.
Later again, `244ad1e0` carried 412, 538 and 474, and `a1a0770b` 489, 469 and 512, with the same CPU at the median. So runs differ by more than the two do.
