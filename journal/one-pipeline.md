# One pipeline, and a pair of bounds

**The problem.** The first policy grew a rule for each scenario that failed: 19 that lower a layer, three schedulers of probes, and a GCC whose output could be
ignored with no change in any score. It took 7.6 s to find a layer, and padded cellular viewers by 15%. `internal/bwe` starts again from what packets can tell.
This page is about a viewer alone on its link, with `--policy bounds`. Every figure is of `sim`'s Go viewer on emulated links.

## What a packet can tell

In a first-in, first-out queue of rate W, of which others leave A, packets sent at rate r gain delay with slope (r - A) / W.

| Seen | Proves | So |
|---|---|---|
| No slope at r | A is at least r, less what a token bucket held | Video proves only its own rate. The next layer is three or four times that, and the 85% line 18% above it. Both need padding |
| A slope | A is at most r / (1 + slope) | One short, fast cluster rules a layer out. Only one near the edge can rule it in, since a fast one is served at others' expense |
| Losses and no queue | A policer, or a queue of two packets | What passed ahead of the rate tells them apart |
| A queue that our own bytes do not explain, and that rises | Traffic that gives way | There is never room beside it. The slope gives W, and a layer may take half |

## The design

- **GCC is the brake.** On overuse, or loss over 10%, the target is 85% of what the link serves, until the queue has gone. Nothing else can say that the video does not get through.
- **Two bounds say how far the target may rise**, and that a layer is over 85% though nothing queues. They lapse: the lower after 12 s, the upper after as long as the limit has stood.
- **The prober asks only while the bounds lie on both sides of a layer's edge.** The 85% rule's own band, 5% wide, is where either answer will do, so a question has an end.
  It starts with a cluster that is harmless on a link that only just carries the video, and grows it fourfold by the queue that it made. It only sends: the estimate reads its packets like any others.
- **The selector sees the target, the ladder and a frame's time.** It leaves a layer when the queue that the target implies would pass the deadline, after 13 s just over the target,
  or when the picture keeps breaking. A failed layer waits for 3, 12 and then 17 s of quiet.

## Beside the first policy

On seeds that nothing was tuned on: 1001-1010 for the first two scenarios, 1001-1003 for the other three, and 1001-1030 for `survey`. Figures are means over seeds.
The first two columns are c922791, the second with the ramps by which crowds find each other switched off, to show this page's part by itself. The third is 74fefb6, whole.

| | first policy | without ramps | with ramps |
|---|--:|--:|--:|
| `steady-sweep`: violations; target layer at p99 (worst seed); padding | 0; 8.9 s (10.8); 2.44% | 0; 4.4 s (7.5); 0.63% | 0; 4.5 s (7.5); 0.76% |
| `field-vans`: kbps; padding; frozen; changes a minute; violations | 969; 15.6%; 0.73%; 2.64; 2 | 1,127; 8.1%; 0.84%; 2.99; 8 | 1,120; 11.6%; 0.93%; 3.10; 8 |
| `changing-links`: violations; worst 1% | 0; 99.85% | 0; 99.83% | 3; 99.46% |
| `noisy-links`: violations; worst 1% | 1; 99.88% | 7; 98.42% | 10; 80.78% |
| `far-and-late --max-asymmetry 2`: violations; worst 1% | 59; 91.1% | 68; 95.7% | 58; 95.9% |
| `links`: broken of 570; good picture; padding | 109; 94.5%; 4.6% | 101; 95.8%; 2.1% | 120; 94.2%; 2.6% |
| `cameras`: broken of 390 | 24 | 22 | 25 |
| `faults` but for `crowd`: broken of 390 | 35 | 32 | 51 |
| `faults/crowd`, `search/cluster`, `search/mixed`: broken of 30 | 2, 4, 19 | 28, 4, 23 | 2, 12, 20 |

By itself it is quicker, sends a half to a quarter of the padding, and breaks a promise about as often. It is worse on `noisy-links`, and freezes cellular viewers a little more
for a sixth more picture. Crowds need the ramps, but at that commit viewers who are alone pay for them: one beside a download can pass for a crowd.
A report costs about the same: 364,000 a second against 385,000 in one run of `BenchmarkReportsOnHugePages` on a busy machine, and 345,000 against 270,000 in another.

## What each stage is worth

Each was switched off alone, at c922791 with the crowds' ramps off. The two scenarios are seed 1. The last column is 128 cases of `survey`:
seeds 1-16 of `links/` `clean`, `steps`, `policer`, `shaper`, `wireless`, `reno`, `cubic` and `hotel`.

| Without | `changing-links`: violations; worst 1% | `field-vans`: violations; frozen; changes a minute; padding | Links: broken; good picture |
|---|---|---|---|
| nothing | 0; 99.8% | 1; 0.78%; 3.0; 8.5% | 14; 99.6% |
| **GCC's overuse** | **42**; 96.1% | **35; 1.66%**; 2.1; 6.6% | 19; 99.5% |
| its threshold's adapting | 0; 99.8% | 0; 0.75%; 3.0; 8.2% | 15; 99.6% |
| its rule for loss | the same | the same | 16; 99.6% |
| **the upper bound** | **10; 74.7%** | 0; 0.75%; 2.9; 8.3% | 20; 99.1% |
| video as a lower bound | 0; 99.8% | 0; 0.78%; 2.9; 8.3% | 14; 99.5% |
| **the search for a bucket** | 0; 99.8% | 0; 0.77%; 3.2; 6.5% | 19; **97.9%** |
| **knowing TCP** | 0; 99.8% | 2; 0.68%; 2.9; 9.2% | 12; **94.0%** |
| the budget for padding | 0; 99.8% | 3; 0.88%; 3.6; 10.4% | 15; 99.6% |
| the selector's patience | 0; 99.95% | 0; 0.50%; 3.5; 10.3%, at 926 kbps and not 1,123 | 16; 99.1% |
| its memory of failures | 0; 99.8% | 2; 0.95%; 3.3; 8.6% | 12; 99.4% |
| its count of breaks | 0; 99.8% | 0; 0.78%; 3.0; 8.2% | 14; 99.4% |
| more room on rough links | 1; 99.85% | 1; 0.70%; 3.0; 7.8% | 14; 99.4% |

GCC's overuse now decides something. Its threshold's adapting shows no worth here: the selector's patience already absorbs false alarms. It stays as part of the draft.
Video as a lower bound shows next to none either. It is what clears a false limit on the base layer, which is never audited, and these runs may not have met one.

## What we got wrong

| We thought | What happened | Now |
|---|---|---|
| A cluster is a rate and a time | The first lasts 5 ms, and the pacer was still busy with the packet before. Nothing was sent: `steady-sweep` 76% good | It has a size |
| The target can rest where it was proved | A layer's measured rate drifts by 1%, and viewers on roomy links stepped down | It follows the layer in use, unless a limit is known |
| That is harmless | Chromium's middle layer swells fourfold after a keyframe, and the target followed it over the top layer's edge | Only a proof lifts a layer |
| While congested, the target is 85% of what is served | A queue drains at the link's full rate, and a jittery viewer climbed on that | Congestion never raises it |
| Congestion gives an upper bound | A starved relay read 4.9 Mbps as 354 kbps, and demoted the viewer 13 s later | It cancels the lower bound, and a cluster decides |
| The best reading of a cluster counts | Its first 20 ms proved 2.0 Mbps on a link with 1.4 left | Only its latest |
| A bucket is what one cluster found | The one before had half emptied it. Shapers: 89% good | It is counted across clusters, and a policer's is taken to be 600 ms of the most that was ever proved |
| Three standard errors make a limit | A run of large packets, or a lump of jitter, picked for its delay: 2 Mbps read as 581 kbps | The queue must also have risen by more than either can make |
| Losses in a cluster are chance | CoDel drops just enough to flatten the slope | Only where no queue stood |
| What one cluster got away with, the next can | An audit passed because the link was faster than it, not deeper. The next made 140 ms of queue | Growth is in bytes beyond what is proved |
| A standing queue that is not ours is TCP | Under CoDel it is too short. Reno: 96% good | `path.Tide` is asked too: 99%. We had meant to delete it |
| A step down should aim 8% lower, and hurry the next | 480 cases: 136 broken with both, 136 and 138 without either | Both went |
| A step down can be taken back before its keyframe | It also took back those for a picture that kept breaking | It went |

## What is still lost

- **Thin links behind CoDel, far away.** Each probe may cost a packet that cannot be repaired in time, and a limit read 8% high leaves room for parity that is not there.
- **A fall behind steady traffic** (RFC 8867 §5.1). A fast sender is served at the others' expense, so the first step down is too small.
- **Cellular padding.** Over half of it asks for the top layer on a link that hovers just under it. A budget of 3% took it from 9.5% to 7.8%, but a question may wait only 12 s.
- **Near an edge under noise**, a link that is asked again and again says yes once by chance, and the wrong layer then stays 13 s.
