# One pipeline, and a pair of bounds

**The problem.** The first policy grew a rule for each scenario that failed: 19 that lower a layer, three schedulers of probes, and a GCC whose output could be
ignored with no change in any score. It took 7.6 s to find a layer, and padded cellular viewers by 15%. `internal/bwe` starts again from what packets can tell.
This page is about a viewer alone on its link. Every figure is of `sim`'s Go viewer on emulated links.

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
  Beside TCP it brakes only for much more than TCP's own cycle does, since TCP would take up whatever was left.
- **Two bounds say how far the target may rise**, and that a layer is over 85% though nothing queues. They lapse: the lower after 12 s, the upper after as long as the limit has stood.
- **The prober asks only while the bounds lie on both sides of a layer's edge.** The 85% rule's own band, 5% wide, is where either answer will do, so a question has an end.
  It starts with a cluster that is harmless on a link that only just carries the video, and grows it fourfold by the queue that it made. It only sends: the estimate reads its packets like any others.
- **The selector sees the target, the ladder and a frame's time.** It leaves a layer when the queue that the target implies would pass the deadline, after 15 s just over the target,
  or when the picture keeps breaking. A failed layer waits for 3, 12 and then 17 s of quiet.

## Beside the first policy

At ad3078f, and the first policy at 2feb3eb. These are seeds that we worked on. The first policy's `steady-sweep` and `field-vans` are from seeds 1001-1010 at c922791.

| | first policy | this one | goal |
|---|--:|--:|--:|
| `steady-sweep`, seeds 1-10: target layer at p99, mean (worst seed); padding | 8.9 s (10.8); 2.44% | 4.1 s (5.0); 0.76% | 4 s on every seed; 1% |
| `field-vans`, seeds 1-10: kbps; padding; frozen; changes a minute | 969; 15.6%; 0.73%; 2.64 | 989; 11.6%; 0.66%; 3.09 | 1,000; 6%; 0.85%; 3 |
| `survey links --seeds 1-48`: broken of 912; good picture; padding | 183; 94.9%; 4.6% | 123; 95.5%; 2.3% | half as many |
| the same without `antipodes`, where every case breaks under both | 135 | 75 | |
| `survey search/mixed --seeds 1-100`: groups that break a promise | 16.2% | 14.2% | 8% |
| `rfc8867/5.1`, seeds with a violation | 10 of 64 | 2 of 64 | |
| `regressions/passing-traffic`, the same | 16 of 48 | 4 of 48 | |
| `rfc8867/5.6`, violations in 32 seeds | 137 | 78 | |
| `field.yaml --max-asymmetry 2`, seeds 1-12, `cubic-go`: frozen; kbps | 0.48%; 1,093 | 0.17%; 1,125 | |
| and `jitter-go` | 0; 3,318 | 0; 3,411 | |

`noisy-links`, `changing-links` and `crowds/others-traffic` hold on each of seeds 1-16. Of the kinds of link, `thin-return` (10 cases against 9) and `policer` (1 against 0) break
slightly more often than before, which is within chance. Beside a download the layer changes about a sixth more often.

## The switch

The first policy was last the default at `0f25743`, and the next commit deletes it. We switched before every pinned scenario passed, so that all the remaining work was done on the code that would ship, and mended the breaks over the next
sixty commits. No allowance rose. On [seeds that nobody had run](../docs/results.md#in-simulation), 183 of the survey's 2,320 cases break a promise where 337 did, with half the padding.

It is not better everywhere. The worst 1% on `noisy-links` fell from 99.1% to 95.4% on the worst seed, since a noisy link near an edge can be slow to prove. It costs a relay 3% more.
And it is not smaller, which was half of the purpose: about 7,100 lines, of which crowds take 3,300. Each pinned break was mended in its class, but most mends added lines, and we took little out while seeds were converging.

## What each stage is worth

Each was switched off alone, at 1e8df79. `field-vans` is seeds 1 and 2. The links are 240 cases of `survey`: seeds 1-24 of `steps`, `policer`, `shaper`, `wireless`, `reordering`, `thin`,
`lossy`, `reno`, `cubic` and `hotel`. Any change at all moves that count by about 4, so a smaller difference means nothing.

| Without | `field-vans`: kbps; frozen; changes a minute; padding | Links: broken; good picture; padding |
|---|---|---|
| nothing | 992; 0.64%; 3.05; 11.5% | 11; 99.7%; 3.3% |
| **GCC's overuse** | 1,340; **1.81%**; 2.24; 7.1%, with **79 violations** and not 0 | **29**; 99.6%; 2.9% |
| its threshold's adapting | 997; 0.62%; 2.96; 11.3% | 17; 99.7%; 3.2% |
| **the upper bound** | 965; 0.58%; 2.89; 13.6% | 16; 99.7%; **6.0%** |
| **the search for a bucket** | 997; 0.61%; 3.23; 9.6% | **21; 98.8%**; 2.8% |
| **knowing TCP** | 985; 0.63%; 3.05; 11.6% | 15; **95.8%**; 3.3% |
| knowing it by a queue that keeps rising | the same as nothing | 12; 99.5%; 3.3% |
| **the budget for padding** | 1,058; 0.68%; **3.71; 14.7%** | 12; 99.7%; 3.4% |
| **the selector's patience** | **786**; 0.54%; 3.44; 14.8% | **27; 98.3%**; 3.8% |
| **its memory of failures** | 1,106; **0.92%; 3.60**; 13.7% | 11; 99.7%; 3.3% |
| its count of breaks | 1,011; 0.72%; 3.17; 11.3% | 11; 99.7%; 3.3% |
| weighing a rough reading against a good one | 979; 0.63%; 3.11; 11.9% | 17; 99.7%; 3.3% |
| pooling the slopes of a search | 981; 0.65%; 3.00; 11.9% | 14; 99.7%; 3.4% |
| a slower pace on a link that is nearly full | 990; 0.61%; 3.05; 11.5% | 14; 99.7%; 3.2% |
| more room on rough links | 975; 0.60%; 3.08; 10.7% | 13; 99.8%; 3.2% |

Without GCC's overuse, 224 viewers whose links fall at a stroke also broke a promise 143 times, and with it never.

Seven small rules showed no worth in these runs: video as a lower bound, reading a slow cluster by a fast one, counting a bucket across clusters, giving a bucket up slowly, the rest for an edge that was missed
by far, the cut to a policer's rate, and the faster pace on a radio. Each was written for a case that is rare among these 240, and each has a unit test that shows that case. They are the first
to try deleting, on a larger sample. Switching a rule off is a weak test of it: the best guess as a ceiling shows nothing here either, yet one class of violations went with it (below).

## Rare faults, found by crowding the edges

A pinned scenario has few viewers near a layer's edge, so a fault that breaks one seed in five takes minutes to see once. We wrote two throwaway scenarios. One has the links of `noisy-links` with
every capacity near an edge, and some that fall without a queue. The other has 56 links that fall at a stroke. On 16 seeds the first had 115 violations. Most of those that were mended had one of these causes.
Several mends were measured together, and the pinned scenarios' figures take in what changed meanwhile in how crowds are found, so the last column is not each mend's worth alone.

| Cause | Mend | Measured |
|---|---|---|
| A crowd's ramp is marked as untimed, and its padding then counted as video. That "proved" a layer on a link that had fallen under it | The usual rate leaves out probes, in bytes and in time | Quiet falls: 55 violations to 1 |
| Behind steady traffic our own probe's queue drains by 1 to 10% of the time that passes, and passed for TCP's. Half the link was then taken where a seventh was free | What a burst adds is ours until it has drained. Under jitter a rising queue is not enough | With the next row, `rfc8867/5.1`: 16 seeds of 64 to 2 |
| A fast sender is served at others' expense, so the first step down was too small | While a queue stands the flow is just over its target, and a step down skips a layer whose keyframe would be late | |
| A link that the layer all but fills has no room for a probe, so no upper bound ever came | Once nothing has been proved for 2 s, the best guess is the ceiling | Falls to 1.3 Mbps under CoDel, with ramps off: 25 violations to 0 |
| After a probe, video went on at the link's rate, so the probe's 40 ms of queue stood until CoDel dropped a packet | Video waits at the relay until that queue has gone | `links/thin`: 22 cases of 64 to 8 |
| A link that fell during a ramp had a second of queue, and GCC saw only the queue draining | A deep queue that is served too slowly is congestion, with or without a trend | Freezes of 4.5 s in two seeds of `changing-links` |
| Beside TCP every rise of its queue was an overuse, and the layer was blamed for frames that any layer would have had late | Only a squeeze or heavy loss lowers the target, and a share has hysteresis | `rfc8867/5.6`: 99 violations to 78. The hysteresis alone: 62 broken of 192 downloads to 47 |
| The bytes of a lost report were counted after the start of a cluster, and looked like a token bucket | They are counted before it | One viewer of `noisy-links` stayed a layer low for good |

What did not work:

- **Reckoning our own queue from our own bytes.** It needs the whole link's rate, which was known only to a factor of three, and the error passed for TCP. A queue that is ours until it is seen to drain needs no rate.
- **Giving a young camera's rate the benefit of its doubt.** Its first keyframes make it read 2% high, and that is what keeps the slowest viewers of `steady-sweep` waiting. Taking a standard error off gave 3.1 s at p99
  and 3.4 s on the worst of eight seeds, which meets the goal. But about four more viewers in 3,000 near an edge took a forbidden layer, and two kept it. The worst viewers count for more, so it is not in.
- **Taking a queue as proof that no bucket hides a limit.** It was tried with four other changes, and together they took `changing-links` from 3 broken seeds of 16 to 15. We did not find out which was to blame.
- **A short, steep cluster before a long one.** It took a tenth off cellular padding and showed nothing elsewhere, which did not pay for a second way to size a cluster. Letting a cluster run half as long again gained less.
- **Making a search wait for 12 s without congestion** when the budget is spent. Cellular padding did not move.
- **Asking more often about a layer that is over its target**, to catch a gap in others' traffic. Every 1.5, 0.7 and 0.3 s broke 5, 7 and 4 of 100 seeds of `passing-traffic`.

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

- **Cellular padding**, at twice the goal. To prove the top layer to a few percent through a radio's noise takes about 400 kB, and the layer then often lasts ten seconds. Over half the padding is clusters that settle nothing.
- **Traffic that stays for over 15 s** and then goes. It cannot be told from a fall, which must be acted on within 30 s. That is what breaks `passing-traffic` on one seed in fifteen.
- **TCP behind a queue of 300 ms** (RFC 8867 §5.6). The top of each of its cycles leaves no frame on time. That freeze is longer on the base layer, whose bursts are too small to make TCP back off early, so a quarter to a third of seeds have a third violation.
- **BBR**, which keeps a shallow queue overflowing. Half of those cases still freeze for over 1% of the time.
- **Twenty private links that fall to the same rate within seconds** can pass for a crowd, and some then keep a forbidden layer.
- **Near an edge under noise**, a link that is asked again and again says yes once by chance, and the wrong layer then stays 15 s.
- **`search/mixed`** has hardly moved. Its odd cameras and links have not been gone through.

## A wait with no end

On a link so slow that a keyframe has no time to wait behind a probe, none is sent in the second before a keyframe is due. For a camera that makes one every second, as the demo's do, that was always,
so a viewer whose link had once been squeezed never probed again. The browser test of a wall on a thin link failed in about half of its runs. That wait now ends after 3 s, if the limit is under the base layer itself.

Ending it on every layer (`c879b96`) is the better rule. But it, and a form for the base layer alone, redrew `stampede.yaml`, where a link that fits the middle layer with 0.2% to spare then stayed on the base layer.
That slow climb near an edge is a bug of its own, and was not mended then. **We kept the narrow form because that scenario held with it**, so a viewer on a higher layer could still wait for ever.
[The edge has since been mended](bug-53-a-layer-low-at-an-edge.md), and the wide rule is back.
