# A stricter checker

**The problem.** "Never frozen" and "freezes nobody" were judged only where neither the viewer's path nor its camera's had any loss. Every camera of `harrowgate.yaml`
loses 0.1%, so in the whole fleet they applied to nobody. An outside reading also found excuses that our documents did not name.
[docs/promises.md](../../../docs/reference/promises.md#two-readings) has the outcome. All figures here are Go viewers and ideal encoders in `sim`, on the system of 89b2a63.

## Two verdicts from one record

The tests' limits are on `violations`, and had to keep their meaning. So what only the new clauses find is counted apart, as `stricter`.

The first idea was to mark each breach where it is found. That fails for two clauses, which change a *term* and not a promise: a frozen viewer's weight
changes what is forbidden, that changes which gaps are freezes, and so every promise may move. So the last stage of the checker runs twice, once for each reading,
and `stricter` is the second's surplus for each viewer and promise. Matching breaches by their time would count one twice when its longest stretch moves.
The surplus can hide a breach, but only for a viewer whose promise is broken already.

`violations` are the same as 89b2a63's, for every promise and group, in all 72 scenarios but the whole fleet and in 300 random fault schedules.
A breach that is only `stricter` exits 1: the promises are what the document says now.

## Which dropped packet is an excuse?

The record now has every packet that a link drops in the video's direction, and whether at random. Only those at random excuse a freeze.
The words "the path dropped" would also allow a queue's overflow, but the promise is "never frozen, whatever the system's own probes do":
a probe that overfills a queue would excuse its own freeze. It is no small matter. In 120 s of a twentieth of the fleet, 62,344 of 92,902 drops were not at random.
Loss on the way back excuses nothing, as before. On the backbone only the hops toward that viewer count.

| A twentieth of `harrowgate.yaml`: 900 viewers, 150 cameras, 6 relays | Before | After |
|---|--:|--:|
| `failover`, cases checked | 675 | 3,600 |
| `base_flows` | 1,986 | 3,731 |
| `keyframe_budget` | 18,017 | 20,042 |
| Breaches | 0 | 0 |
| Peak memory of the run | 888 MB | 893 MB |

That is each of the 900 viewers for each of four faults, where it was only the 675 failovers. The excuse is still wide: a camera sends some 550 packets a second
on three layers, so a freeze at a random moment would be excused 31% of the time on a clean home link, and 43% in a van. Counting only the layer being watched
would narrow it. We did not: the words say any packet, and one lost on another layer may be the keyframe that the viewer is moving to.

A viewer forgets each loss that its picture ran through, so it keeps only those near a freeze. A camera keeps at most one span for each 600 ms.
`BenchmarkFleet`, now with a loss every second on all 21,000 paths, has 317 MB of heap, where it had 242 MB with none.

## The audit

Each excuse in the code was read against the promises' words. Each that was removed has a planted fault in `lab/check/stricter_test.go`.
Thirteen mutants, each of which undoes one clause or part of one, all fail a test; two did not at first.

Kept, and now named: the windows in which a freeze is put down to a fault, and cross traffic, since a record shows no causes; the change that a hop forces, since by the words
a different uplink would unsettle the link altogether; and one waking write for each viewer, since a relay has several loops.

**We guessed that loss would find the most.** It found nothing in any scenario on its own seed, not even `long-lossy.yaml`: where we freeze on a lossy link, a packet was lost.
Of the 300 schedules, 9 have a stricter breach, and those that break any promise rise from 55 to 58. In five a viewer on a lossy link changes its address,
and waits 209 to 359 ms for a keyframe. Three are stalls, and one is a phantom demotion.

**The largest find was on nobody's list.** A stall lengthens a freeze's limit by as much of it as lies "within the gap". We had counted all of it since the last frame's capture.
But the Go viewer [keeps a frame in hand](../ages/playout-delay-in-the-go-viewer.md), and shows it up to 180 ms late. The gap then starts late, and was still given the whole stall:

| `stalls-of-every-kind.yaml`, viewer `top-2` | |
|---|---|
| 80.000 to 80.200 s | The relay is stalled, in the middle of a frame. |
| 80.174 | The frame in hand is shown, and the gap begins. |
| 80.204 | The rest of the frame is sent. It arrives about 325 ms old, and is not shown, nor can the next four be. |
| 80.512 | A keyframe ends the gap, after 338 ms. The limit was 430 ms, and is 313. |

Now the stall counts from the gap's start, less the links' delay. That scenario went from clean to 103 freezes. The cause is [the margin for clock error](../ages/frame-age.md):
in a throwaway build with the deadline 60 ms later there were none, and `fresh` held. Its worst 1% *rose*, from 97.44% to 97.51%,
because a gap that is no freeze costs every frame that it skips, and here those add up to more than the gap.

## Smoothness

It needs the sum of squared gaps over counted time, but what is counted is known only at the end, and the checker [keeps no frames](checker-that-streams.md).
Each run of frames keeps its own sum, and counts pro rata. Gaps between runs, which are all the long ones, are exact. Of a gap that is partly counted only that part is squared,
or an outage would be charged to the system.

| Mean viewer | Frozen | Smoothness |
|---|--:|--:|
| `steady-sweep` | 0% | 96% |
| `office` | 0% | 93% |
| `noisy-links` | 0.002% | 85% |
| `long-lossy` | 0.24% | 86% |
| `stalls-of-every-kind` | 0.57% | 72% |
| `field-vans` | 0.96% | 69% |

The frozen share calls `noisy-links` perfect, yet its worst 1% have a smoothness of 58%.

## Not built

Over TCP on a lossy path, C is to be at most what Reno carries. No scenario can yet say that a viewer uses TCP, so the term would be code that nothing reaches.
It belongs in `path.at`, which has the path's loss and delay at hand.
