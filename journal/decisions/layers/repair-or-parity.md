# Retransmission alone, or parity as well

**The problem.** A viewer counts a whole round trip toward a frame's age (see `media.Clock`), and a repair costs another.
From about 80 ms one way no repair is on time, and at 2% loss the top layer loses seven packets a second.
`scenarios/long-lossy.yaml` shows it: the viewers of `farther` were frozen for a fifth of the time, on the base layer.

## What was built

*Retransmission alone* is commit 1a0d2f5: NACK and reports, each repair sent twice on a long path, and the playout delay.
*With parity* is 989d12f. Both stay, since parity is sent only where there is no time to ask twice.
`steadycast sim scenarios/long-lossy.yaml`, seed 12, ten viewers in each group:

| group | one way | loss | good picture: alone | with parity | frozen: alone | with parity | kbps: alone | with parity |
|---|---|---|---|---|---|---|---|---|
| near | 20-40 ms | 2% | 99.99% | 100% | 0.01% | 0% | 2518 | 2520 |
| far | 50-70 ms | 2% | 98.55% | 99.93% | 1.27% | 0.06% | 2389 | 2437 |
| farther | 80-120 ms | 2% | 32.78% | 91.39% | 22.34% | 0.65% | 243 | 1543 |
| slight | 80-120 ms | 0.3% | 50.90% | 99.73% | 13.68% | 0.25% | 1202 | 2610 |
| bursty | 60-120 ms | 1%, in threes | 57.76% | 74.17% | 7.32% | 1.57% | 910 | 1360 |

Repair and parity together rose from 2.3% of the video's bytes to 12.8%. `noisy-links` and `field-vans` gave the very same
figures on both commits. One parity packet over 48 full ones takes 4.5 µs (`go test ./internal/protocol/parity -bench .`).

## Why not FlexFEC

Chromium offers it, but it is XOR, so a packet of it mends one loss. By arithmetic, not by trial: with one for each frame of
13 packets, 3% of frames lose two at 2% loss, which is a freeze every second. Over GF(256) any *k* parity packets mend any *k*
losses, and a window that slides lets the next frame's parity mend this one's. The price is that **only the Go viewer takes
it**. A browser on such a path still has retransmission alone.

## What went wrong on the way

- We first kept parity within the proved capacity. But probes stop once they have proved a layer, and a base layer that
  keeps breaking proves nothing, so those who needed parity most got none. It may now go beyond what is proved, until a
  queue shows a limit.
- The feed's pace, its probe trains and its limit on bytes in flight were all sized from the layer's rate. Parity on top
  built a backlog at the relay, which used up the very time that parity needs. With 30% of parity `farther` was still
  frozen 6-9% of the time; scaling the pace and the limit brought the 0.65% above.
- Counting on one repair wherever a round trip just fits was too hopeful: a burst is noticed late. One viewer at 92 ms with
  bursts of four was frozen 4.1% of the time, and 0.7% once a frame and a margin more were asked for.

## Where parity goes, and how much

On `long-lossy.yaml` most freezes that were left came at a probe, or from parity itself.

- **In a probe train** parity used to give way to video, so each audit was an unguarded stretch. It now keeps its place, and the train's
  padding is parity too. Zeros for padding left 0.61% frozen, against 0.53% (seeds 1-4).
- **It yields to a frame that it would make late.** When we let it fill all the measured room without that, late frames in `bursty` numbered 180
  on two seeds; with it, 46.
- **Beside TCP** losses come when the queue is back at its crest, where a repair would wait twice. Parity is sent there, but only once a
  queue has dropped something.

Each rule for its room comes from a spiral that we caused:

| What happened | The rule |
|---|---|
| Parity kept a queue rising, which was taken for TCP's, which called for parity | On a long lossy path TCP keeps no queue, so the tide is forgotten |
| On a 345 kbps link it overflowed the queue, and those losses called for more | Only losses with no queue behind them count, and room of under 70 kbps is taken for a capacity read high |
| A base layer that kept breaking was taken for a full link, or for a crowd, so it got no parity and went on breaking: one viewer was frozen 22% of the time | Chance loss measures no capacity, and a crowd stops only the parity that is meant for TCP |

Over seeds 1-6 `long-lossy` went from 0.80% frozen at 758837a to 0.35% at 6b3b072, and its violations from 200 to 73.

## The first keyframe at a new relay

A rolling upgrade of real relays froze viewers at 110 ms one way and 1.5% loss for 0.4 s, in 14 of 55 handovers. Lossless ones froze in none of 582.
We guessed that the new relay sent no parity, since it starts with a round trip of 100 ms. It did: the proof carries the losses. But the
viewer's decoder kept no packets until the first parity came, to cost nothing on a good link, and so had nothing to rebuild that keyframe from.
Every unit test woke the decoder first. It now keeps a stream's first 64 packets. In `sim`, 14 of 24 such handovers froze before, and none of 72 after.

The same sleep froze lossy viewers when their relay began to read reports late. Parity started within 100 ms, but covered packets that the decoder had not kept.
It now also wakes at a loss. With that and two smaller changes, 28 of [500 random schedules](../../bugs/failover/fault-search.md) had a lossy viewer frozen over 1% other than at a change of address, where 36 had.

On a link with hardly any room, the share of parity could round to none for a whole keyframe. A keyframe now always gets one packet.

## Parity and video share the time

The worst viewers were those whose link only just fits their layer. We made groups of 0.45 to 20 Mbps, 40 to 120 ms one way, with 0.4 to 2% loss, and
at 450 kbps and 2% one was frozen 19% of the time. Parity had 95% of the capacity less 70 kbps, which there was nothing. But simply giving it the whole
link made the whole worse, from 2.1% frozen to 2.9%. Packet logs showed why: parity kept video waiting, above all behind a slow probe, and a frame that
has waited has no time left in which parity could save it.

So (`feed/room.go`, from `79a212c`) parity may fill 97% of the link, but **what a packet earns shrinks as video falls behind**, to nothing when the
wait has used up the spare time. With that went four smaller changes:

- The capacity is averaged over several trials, each of which reads a lossy link up to a tenth out. On the top layer no climb corrects a low
  reading, so parity feels its way beyond it while no queue stands. That took the worst 1% of top-layer viewers from 83% to between 93 and 95%.
- A path too long for any repair gets parity from the start, for 2,000 packets and within 80% of its capacity. Its first loss used to be a freeze.
- Beside parity, a repair is not doubled, nor sent if it would be late.
- A probe ends when it keeps frames waiting for a third of their spare time. That gain was within the noise.

| `steadycast sim`, before and at `d4e2ae1` | good picture | worst 1% | frozen | `base_flows` |
|---|--:|--:|--:|--:|
| `long-lossy.yaml --seeds 1-10` | 99.61%, 99.72% | 96.3%, 97.4% | 0.37%, 0.26% | 87, 75 |
| `regressions/parity-in-little-room.yaml --seeds 1-8` | 96.98%, 99.54% | 94.7%, 99.2% | 2.99%, 0.46% | 22, 1 |

These were tried, and gained nothing or did harm:

| | |
|---|---|
| A window of 96 packets | No gain, though by arithmetic the top layer should have had one |
| Pacing video and parity at the capacity, not above | Top-layer viewers at 2% loss went from 1.6% frozen to 8% |
| Feeling for more room on every layer | At 450 kbps it built a queue: 5.5% frozen became 8.8% |
| Presuming that losses come in runs | CoDel's own drops then called for more parity: `codel-far-away` broke 27 times on 16 seeds, against 6 |
| Asking for a keyframe sooner, by counting holes that a repair could still fill | No change |
| Starting probes above the rate of video and parity together | No change |
| Parity for keyframes alone, where only they have no time for a repair (`17583cb`, removed in `d4e2ae1`) | 0.118% frozen against 0.123% |

## Too late for a repair, on a path that has time for one

One van of `harrowgate.yaml` froze nine times: 4.7 Mbps, 52 ms one way, a far camera, and a relay that stalled. We made 100 like it (its `lte` at 4.5 to 5.3 Mbps
and 38 to 50 ms, cameras at 28 to 40 ms, 150 s, two of four relays stalling for 30 s) and logged why each picture was given up. Of 686, 634 came just after a keyframe or
a stall. Parity was planned for the usual packet, which has time for a repair. The end of a keyframe, and the 250 ms of video behind one or behind a stall, have none.

So a packet that leaves too late for a repair now earns an eighth of a parity packet, whatever the plan. Parity for keyframes alone, above, had missed the frames that follow.
The logs showed a second fault: jitter made each chance loss look like CoDel's, so keyframes went at 4.2 Mbps and their backlog lasted. On such a link losses are now weighed.

| seeds 1-8, 800 viewers | frozen | worst 1% | violations | repair and parity |
|---|--:|--:|--:|--:|
| before | 0.296% | 98.36% | 124 | 2.1% |
| after | 0.115% | 98.97% | 16 | 3.0% |

A share of a fifth was worse than a tenth (0.18% frozen against 0.14%, seeds 1-4): it keeps the video late. Behind CoDel it took 7.6% for nothing, so it is not sent there.
A larger share for the base layer, and a share before the first loss, gained nothing that we could measure.

## What still falls short

The scenario does not hold every promise. Bursts of three at 1% want 40% of parity or more, which a link that just fits its layer has no room for:
`bursty` is frozen 0.9% of the time, and such a link about 4%. A link of 450 kbps with 2% loss is frozen 5 to 6%. Under about 410 kbps there is no room for
parity at all, and a long path with 1% loss is frozen for a fifth of the time, or far more behind a short queue with jitter. From about 90 ms one way, a loss in
the handshake makes a join take over 2 s. Behind a policer of under 600 kbps a probe can empty the bucket.

## Bursts at 200 ms, fades, and CoDel on a thin link

On `field.yaml`'s 5 Mbps with 2% loss in threes and a round trip of 200 ms, the top layer was frozen 1.3% of the time. The plan wanted 44% of parity and had room for 30%, or often 23%:
a queue's rate was read without the packets that had crossed it and then been lost. And a window of 48 packets is 3.6 frames, where a frame has 5 to spare.

Two other kinds of link misled the count of chance losses. A fade of 27 ms takes over 12 packets of the top layer, which counted as an outage, so it got no parity at all.
On 350 to 400 kbps, CoDel's drops counted as chance, since the queue's own movement passes for noise and so widens the margin. The parity that followed kept the queue up: one viewer was frozen a third of the time.
A loss now counts only if the packet *before* it waited within 25 ms of the lower quartile.

Share of the time frozen, for Go viewers in `sim`. Each row adds to the one above:

| | that link, seeds 1-16 | `links/thin`, 1-40 | `links/far-lossy`, 1-40 | `long-lossy.yaml`, 1-4 |
|---|--:|--:|--:|--:|
| before | 1.32% | 0.77% | 0.31% | 0.27% |
| lost packets count toward the link's rate, and CoDel's drops are not chance | 1.02% | 0.38% | 0.30% | 0.26% |
| a window of 96 | 0.68% | 0.33% | 0.28% | 0.28% |
| runs of up to 40, and a tenth of losses taken to be noticed too late for their one repair | 0.61% | 0.33% | 0.22% | 0.26% |

So the window of 96, which gained nothing above, does gain here. The weights still repeat after 64 packets, so the format is the same: an older decoder ignores the wider windows, and rebuilds nothing wrong.
*Planning* for the wider window sent less parity, and broke two pinned scenarios beside TCP. The plan still counts on 48, and that is what ships. On seeds that we had not worked on:

| | before | after |
|---|--:|--:|
| that link, seeds 101-116 | 1.40% | 0.82% |
| 1% loss at 150 ms | 0.002% | 0.002% |
| `links/thin`, 101-130 | 0.19% | 0.10% |
| `links/far-lossy`, 101-130 | 0.34% | 0.27% |
| `long-lossy.yaml`, 101-108 | 0.23% | 0.24% |

The number of cases that break a promise hardly moved (12 to 11, and 5 to 7, of 30): one freeze breaks a lossless link, and slow joins break far ones. Single viewers of the first row are still over 1%.
A report sent with each NACK gained nothing (1.04% against 1.02%), nor did letting parity keep all its room for the first quarter of a frame's spare time (0.64% against 0.61%).

**Lost reports.** A viewer who reports ten times a second, on a way back that loses 5%, froze on an empty link: after 280 ms of silence the feed took the link for stalled, and held its video.
Where a report has lately been lost, it now waits longer by the gap that that one left (`feed/silence.go`).

## Parity by a model of the link's queue

**The problem.** Under the policy of `internal/bwe`, the link above (5 Mbps, 2% loss in threes, a round trip of 200 ms) was frozen 1.0% of the time, and `parity-in-little-room.yaml` froze with no packet lost.
We logged every packet around each freeze. Parity was earned in proportion to the video, so a run of large frames earned more of it just when the link had less room. Reports told of the queue 250 ms later,
by when it was 50 to 140 ms long, and that is time in which no parity can save a frame. At other times the link stood idle while parity was short.

**What was built.** `feed/bottleneck.go` takes the queue that the newest report shows, and plays everything sent since through a queue at the link's rate. An error in that rate then costs only that share of a round trip.

- Parity takes 80% of its room whatever the video does, less as the video falls behind. The rest of what the plan wants is sent when the model says that the link would be idle until the next frame.
- The rate is felt for on every layer, between 97% and 115% of the policy's capacity. That built a queue at 450 kbps when we first tried it, without the model.
- A keyframe is sent whole before its parity, since the window is 96 packets.
- A viewer who depends on parity sits out the ramps that look for a crowd, and a ramp that it does take ends at a quarter of a frame's time.
- A layer that depends on parity is taken only near the rate at which it is required. In the band where either layer will do, the lower one has room for parity.
- Overuse takes no layer while the link serves enough for the layer alone.

Each row adds to the one above. These are Go viewers in `sim`, on seeds that we worked on. "Long" is the groups `farther`, `slight` and `bursty` of `long-lossy.yaml`.

| Share of the time frozen | that link, seeds 1-12 or more | `parity-in-little-room`, 1-16 | long, 1-8 or 1-16 |
|---|--:|--:|--:|
| before | 1.03% | 0.64% | 0.41% |
| no ramps | 0.85% | | |
| the model, and parity in idle time | 0.75% | 0.59% | 0.32% |
| presumed parity too, and 90% firm | 0.46% | 0.39% | 0.28% |
| feeling on every layer | 0.46% | 0.22% | 0.23% |
| the lower layer where either will do | | | 0.19% |
| a rate that outlasts the policy's doubts | 0.47% | 0.22% | 0.17% |

With the true capacity given to it, and without the model, the first link was still frozen 0.69%, so a better estimate alone would not have done. With the model and the true capacity, a firm share of 50% gave 0.72%, 70% gave 0.56% and 90% gave 0.40%.
On the long paths 75% and 90% were alike in time frozen, and 75% never froze a viewer who had lost nothing. We took 80%.

**What we got wrong.**

- We ended every probe at the queue that the model foresaw. A link once read at 3.4 Mbps, which had 18, could then never show that it had more. Only ramps are ended now, since the prober sizes its own clusters.
- We took twice the link's jitter off the reported queue. On a thin link our own packets pass for jitter, and the model saw no queue where 60 ms stood.
- When the policy doubted its limit for a moment, parity leapt to half the video's rate again. The felt rate now outlasts that by 10 s.
- A full link looks like a download, and like overuse. Each took the top layer from one viewer in six until it was told apart.
- Parity for a loss that may never come kept a thin CoDel link dropping. The first drop by a queue now ends it.

We also tried that parity while a relay is slow to read reports. Of 200 cases of `search/cluster` and `faults/starved-relay` it mended three, and `join-under-slow-feedback.yaml` went from 0.085% frozen to 0.002%.
Viewers behind a policer were then left a layer low on 3 of 40 seeds, against 1, because their own probes' losses made the link seem rough. With that mended none is in 64 seeds, and [the parity is sent](../../bugs/failover/fault-search.md#under-the-new-policy).

**Shorter freezes.** On half of the losses that parity could not mend, the relay asked for a keyframe only when the viewer complained, 150 ms after the report that had told it enough. It took a hole that a repair could
still fill for no hole, though until that repair comes the parity before it mends nothing. It now follows the decoder. And the frame in hand is held to 390 ms, and not 365, while the next has a hole.

| Share of the time frozen | that link, seeds 1-20 | long, seeds 1-24 |
|---|--:|--:|
| before | 0.47% | 0.214% |
| following the decoder | 0.44% | 0.202% |
| a report with each NACK (not kept) | 0.42% | 0.199% |
| and the longer hold | 0.40% | 0.187% |
| those, with parity put off until its oldest frame's deadline, to cover more frames (not kept) | 0.50%, on seeds 1-48 | 0.204% |
| those, with a shorter standing queue (not kept) | 0.43%, on seeds 1-48 | 0.195% |
| **what was kept** | 0.40%, on seeds 1-40 | 0.193% |

Two changes that each gained too little to see do gain together: the report with each NACK, and no parity while a keyframe is awaited. Over 60 seeds of `bursty` the mean freeze went from 354 ms to 339, and
the time frozen from 0.385% to 0.358%; over 100 seeds of that link, from 0.438% to 0.414%. But the reports then exceed what a thin way back is allowed (`TestFeedbackIsThrifty`), so neither is kept.

We suspected probes of the rest. With none at all after the first 20 s, the group `bursty` was frozen 0.36% against 0.39%, and that link 0.44% against 0.40%, so they are not the cause.

**What is left.** A link that just fits its layer has room for about four parity packets within a frame's time, and three runs in ten are longer. Such a viewer is frozen 1 to 6% of the time, and `long-lossy.yaml` draws one or two on most seeds.
A freeze cannot be much under 250 ms at that distance: a round trip for the news, and the keyframe's own time, less what the frame in hand hides.

On the links that `long-lossy.yaml`'s own seed draws, with 40 other draws of luck, more than two viewers were wrong for over 1% of the time on 3. A firm share of 95% took that link from 0.43% frozen to 0.37% over 100 seeds,
but `bursty` from 0.36% to 0.38%, with more freezes that no loss caused, so it stays at 80%.
