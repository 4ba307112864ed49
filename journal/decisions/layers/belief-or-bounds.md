# A belief over links, or a pair of bounds

**The problem.** GCC cannot tell that there is room for a layer three times as large, nor that the present one takes 95% of the link. Something
beside it must say how large the link is, and how sure that is. The first design did so with a rule for each kind of link, and grew to 5,900 lines.
We built two replacements behind one interface, `capacity.Estimator`, with the same GCC, rate controller and selector after them.

- **Bounds** (`--policy bounds`) reads each probe cluster as a whole, and keeps a lower and an upper bound, with their ages.
- **Belief** (`--policy belief`) keeps a probability for each of 40 cells of capacity, times six kinds of link. Each hypothesis predicts the delay and
  loss of everything that is sent, and is weighed by what happened. Its prober asks it how long the worst likely link can bear a rate, and asks again at each report.

## The comparison

Each row is `steadycast survey KINDS --policy belief --against bounds --max-asymmetry 2`, on seeds that neither was worked on. Belief's figure comes first, and ± is a 95% interval of the difference.

| At `8b41888` | Cases | Broken | Good picture | Frozen | Padding |
|---|--:|--:|--:|--:|--:|
| links: queues, buckets, noise and loss | 160 | 18.1%, 19.4% (±2.5) | 99.31%, 99.18% (±0.32) | **0.43%**, 0.53% | **2.1%**, 2.8% |
| links: antipodes, the way back, TCP, hotels | 144 | 34.0%, 32.6% (±5.6) | 94.68%, 94.54% (±1.50) | 0.37%, 0.35% | 2.1%, 2.1% |
| cameras | 104 | 4.8%, 5.8% (±3.3) | 99.51%, 98.93% (±0.88) | 0.16%, 0.20% | 1.8%, 1.9% |
| faults | 84 | 22.6%, 20.2% (±9.6) | 99.32%, 99.32% (±0.06) | 0.51%, 0.52% | **3.8%**, 4.2% |

Those are seeds from 201, and include the padding with which every viewer looks for neighbours, which had just been added. Before it, on earlier forms of both and seeds from 101:

| Shortly before `218ff8c` | Cases | Broken | Good picture | Frozen | Padding |
|---|--:|--:|--:|--:|--:|
| links: queues, buckets, noise and loss | 200 | **11.0%**, 15.0% (±3.9) | **99.66%**, 99.39% (±0.20) | **0.27%**, 0.51% | **1.9%**, 4.0% |
| links: antipodes, the way back, TCP, hotels | 180 | 32.2%, 33.3% (±4.5) | 98.56%, 98.24% (±1.15) | 0.40%, 0.36% | **1.5%**, 2.1% |
| cameras | 260 | 9.2%, 10.4% (±2.0) | 98.48%, 98.64% (±0.29) | 0.45%, 0.44% | **1.3%**, 2.7% |
| faults | 140 | 18.6%, 20.7% (±5.8) | 97.41%, 97.47% (±0.30) | 1.55%, 1.39% | **1.7%**, 2.4% |

| | Belief | Bounds | The first design |
|---|--:|--:|--:|
| Reports a second on one core, from bytes to a layer (`BenchmarkReports` in `internal/send/feed`, one run each) | 262,000 | 336,000 | 354,000 |
| Lines of the estimate, and of the part of the prober that only it uses | 930 + 110 | 640 + about 200 | |
| Memory for each viewer | 30 kB | under 1 kB | |

**The survey cannot tell them apart on promises or on good picture.** The belief pads less and freezes a little less on thin links, since video is evidence and its clusters are sized by forecast.
The bounds are a quarter faster and a fifth shorter, and a wrong answer can be traced to one cluster; a wrong belief can be traced only by printing its weights. So the numbers favour the bounds,
unless padding is what matters most. We had expected the belief to win clearly, as its first trial did against the first design. Most of that gain turned out to be the pipeline's, which both share.


## How the belief works

| Kind | What it predicts |
|---|---|
| plain | Lindley's recursion: a queue of our own bytes, at a constant rate |
| shared | the same, but a second of excess adds less than a second of delay, since the link is wider than our part of it |
| shaped | no delay until a bucket of unknown depth is spent, and then a queue |
| policed | no delay at all, and loss once the bucket is spent |
| radio | a queue whose rate wanders from cell to cell |
| elastic | a queue that rises slowly, falls at once, and moves with the *changes* in our rate |

Cells are 13% wide, and the band between a forbidden layer and a required one is 5%. So each hypothesis refines its rate with a Kalman filter, which
on a clean link ends within 1%. A bucket's depth is not on the grid at all: a hypothesis that has predicted a queue in vain deepens its bucket, and pays the prior's price for that.

**A group of packets is kept as the convex hull of bits against time.** From its few corners follows the exact queue that the last packet met, at any rate, however the
packets were bunched. So a group may be a frame or a whole second. While the likeliest hypothesis foresees every frame, the rest are weighed once a second.

## What failed

Unless stated, the figures are good-picture time of a group of `noisy-links.yaml`, on two or three seeds.

| We thought | What happened | Now |
|---|---|---|
| A group's size and span are enough | A probe that guards video from a policer is sent in bunches. A clean link's delay was 10 ms off the prediction, and a shaper won | The hull |
| A bucket that has tokens can abstain, with the better of two likelihoods | The better of two always wins in the end. Any noisy link became a shaper at about twice what was being sent, and was never asked again: `jittery` 70%, `wifi` 83% | One line, fitted to bursts that met no queue, predicts for all of them: 79% and 99% |
| The share of the link that is ours can be left to the filter | It slid to 2%, where a hypothesis predicts nothing and so is never wrong | At least 12%: `jittery` 98.7%, with the next row |
| Each hypothesis can learn its own floor | The least delay goes on falling for the first seconds, and those that learnt early took the difference for a queue | Floors move with it |
| Before the first report there is nothing to harm | With no hypotheses, every cluster was bearable: 349 ms of queue on a link of 398 kbps | No cluster before the first frame is weighed |
| What another relay learnt can be given 500 times the weight | There are 240 hypotheses, so after a hop a thin link was paced at 1.3 Mbps | The weight is that of the whole grid |
| A lost packet is a sign of an empty bucket, if the bucket is low | One random loss fixed the bucket's level, the next probe refuted it, and the viewer climbed to a forbidden layer | Only a loss that chance explains less well measures it |
| 2% is a small enough risk for any climb | Behind a queue, video soon shows the mistake. Behind a policer it never does | 0.5% while a bucket may be hiding. At 0.2%, roomy links stayed on the middle layer for minutes |
| An overdrawn bucket can simply be deepened after each correction | That threw away errors of one sign only, and read 1,545 kbps as 1,459 | Not while it is being measured |

**TCP took the most tries, and is still the weak spot.** Its hypothesis has to beat "steady traffic that leaves just under what we send", which explains a slowly rising queue
with less doubt. Giving that rival the same doubt made it a perfect mimic. It now fades as the coincidence that it is. Then the rate: how far a change in ours moves TCP's
queue depends on how soon TCP gives way, and that one figure trades freezes against layers. These are `links/reno`, seeds 1-20, at about `218ff8c`:

| TCP gives way in | Cases broken | Good | Frozen | kbps |
|---|--:|--:|--:|--:|
| one round trip | 25% | 92.9% | 0.13% | 1,168 |
| three | 40% | 96.3% | 0.73% | 1,520 |
| six | 45% | 97.4% | 0.96% | 1,664 |
| *the first design* | 25% | 99.2% | 0.21% | 1,384 |

We kept six, which is fitted and not derived. Counting only probes as evidence beside TCP gave 87% good: they are too short to say much, and longer ones overflow a queue that is nearly full.

**On a radio no amount of padding makes the bounds sure.** Drawing them in, to the 29th and 69th percentiles, took `field-vans` from 977 kbps and 9.2% padding to about 1,160 and 6%,
at the price of 0.7 more changes a minute. Charging a radio's clusters threefold, and holding the lower bound after each surprise, starved its climbs: 887 kbps (`a60ec9f` took both out). Cutting the allowance for padding from 4% to 2.5% instead gave 886 kbps and 7.5%.

**Far away, a bucket is hard to rule out.** It takes one long cluster, and with 50 ms to spare and 400 ms of round trip the worst likely link bears only short ones. `antipodes` had 88% good picture.
A slower cluster that could last longer made it 65%, since it proves nothing about the edge. Steeper clusters, and daring more after each that settles nothing, gave 98%; the rest is the join.

## What three safeguards were worth

Each was switched off in turn, on seeds 1-20 of the survey and 1-4 of the scenarios.

| | `links/cubic`: broken; frozen | `links/hotel`: good | `noisy-links`: violations | `field-vans`: changes a minute | |
|---|--:|--:|--:|--:|---|
| all three | 35%; 0.32% | 99.76% | 10 | 2.91 | |
| no dead zone: any ratio of likelihoods counts | 60%; 1.02% | 99.79% | 23 | 3.42 | kept |
| no limit on what one delay can gain | 25%; 0.31% | 99.78% | 8 | 2.99 | removed |
| the frame that raises the alarm counts in full | 30%; 0.38% | 99.68% | 9 | 2.89 | removed |

The second was meant to keep one hiccup from wiping out what had been learnt, and did not: after 80 ms of delay in one report the link must still be proved again. The third answered a
real bias, since of thirty frames a second noise alone makes one stand out, but a higher threshold for surprise had already cured it.

## Where the belief stands

At `c9dae4b`, with `steadycast sim FILE --policy belief --seeds`, from 101:

| | Belief | The aim |
|---|---|---|
| `steady-sweep`, 8 seeds together: target layer at p99; padding | 3.8 s; 0.6% | 4 s; 1% |
| `field-vans`, 8 seeds: rate; padding; frozen; changes a minute | 1,132 kbps; **7.6%**; 0.84%; 2.8 | 1,000; 6%; 0.85%; 3 |
| `far-and-late` with `--max-asymmetry 2`, 3 seeds: worst 1% | **97.4%** | 99% |

The bounds gave 1,163 kbps, 9.1%, 0.76% and 3.15 on four of those seeds of `field-vans`. At `9cbb044`, before viewers padded to look for neighbours and before clusters grew steeper, the belief padded 5.9% there.
Seven of the files under `scenarios/regressions` and `scenarios/rfc8867` break a promise more often than is allowed, so it is not fit to be the default.

## The choice

We kept the bounds: no difference in broken cases or in good picture was significant, and they are shorter, quicker, and take 0.6 kB a viewer against 31. The belief pads a little less.
`6e54a0a` is the last commit that has it, and where the commands above run.
