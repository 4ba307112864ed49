# Frames are probes

**The problem.** On recorded LTE a viewer had 1,339 kbps, where a sender with foresight has 2,497, and paid 12% in padding. A probe's answer was out of date when it came,
and a layer that had failed waited for up to 17 s of quiet, which such a link never gives.

## What was built

Each frame leaves as a burst. The time that the link spends on its packets gives two rates: a mean over 3.5 s, and a recent one over 100 ms. A stall counts for at most 120 ms in the first, and 16 in the second.

| Question | Answer |
|---|---|
| Which links? | Those that stood still twice within 20 s, and lost nothing. Not TCP, and not beside a download |
| When to climb? | When the mean has 1.24 times the room that the layer needs, and the recent rate 1.6 times. After a failure it takes more, which fades over 20 s. There is no wait, and no probe |
| When to step down? | When frames wait over 60 ms, the target is the mean, discounted by that wait. A link that is catching up at 1.5 times the layer's rate has only stalled, and keeps it |
| And GCC? | Its decrease applies on heavy loss, and once overuse has lasted a second |
| While reports are late? | Layers above the base wait |
| A token bucket? | Frames cannot see one. A layer that fails at once is allowed again only by a probe |

Means of seeds 9007 to 9009, which nothing was tuned on. Before is `61369a48`.

| | No picture | kbps | Changes a minute | Padding | Worst 1% |
|---|--:|--:|--:|--:|--:|
| `van-lte`, before | 6.29% | 1,339 | 4.20 | 11.7% | 92.7% |
| after | 6.17% | 1,778 | 4.50 | 1.2% | 96.1% |
| `van-lte-more`, before | 5.82% | 1,603 | 3.47 | 10.3% | 86.2% |
| after | 5.98% | 2,130 | 3.99 | 1.0% | 96.3% |
| `drone-lte`, before | 9.38% | 1,067 | 2.22 | 2.6% | 92.6% |
| after | 9.19% | 1,335 | 3.50 | 2.7% | 96.8% |

We wanted 1,800 kbps on the first, and no more time without a picture on the second. Both are missed. About 100 kbps of the drone's gain is from [layers on demand](../publishers/layers-on-demand.md).
The worst 1% of `van-lte` is five viewers, and on other seeds was as low as 88.7% (86.6% before).

## Calm or quick, and what each part gains

Seeds 9004 to 9006, before the last rule below. Cells are no picture, kbps, and changes a minute.

| | `van-lte` | `van-lte-more` |
|---|---|---|
| Before | 5.93%, 1,312, 4.2 | 6.18%, 1,640, 3.4 |
| **Calm** | 5.81%, 1,756, 4.4 | 6.62%, 2,142, 3.6 |
| Calm, without the pause | 6.05%, 1,758, 4.4 | |
| [Quick](frames-are-probes-quick.diff): a mean of 1.5 s, and wary for 4 s | 5.97%, 1,924, 8.0 | 6.92%, 2,335, 6.7 |

Quick buys a tenth more rate with nearly twice the changes, and its worst 1% is within half a point. Calm was chosen. The rest are of one or two seeds each.

| Rule | Without it | With it |
|---|---|---|
| Jitter's median comes off each wait | `van-lte-noisy`: 942 kbps, under the 1,388 of probes | 1,633 |
| A link that is catching up keeps its layer | A model whose stalls foretell no fade: 1,773 kbps | 1,866, with slightly other wariness. On the recordings, next to nothing |
| A layer that fails at once needs a probe | LTE behind a policer: 15.7 changes a minute, 8.5% with no picture | 3.7 and 5.7%. Probes alone: 2.8 and 6.1% |
| Probes take over beside a download | 338 kbps beside CUBIC | 501. Probes alone: 574 |
| A far viewer's wait counts for more | 11.1% with no picture at 160 ms | 10.6%. Probes alone: 9.2% |
| A stopped picture restarts only within the recent rate | `van-lte-more`: 6.9% with no picture, and `base_flows` broke in each run | About 6.65%. It held on the three fresh seeds |
| An uplink's layer comes back by what flowed with it | `drone-lte`: 1,287 kbps | 1,341 |

## Links that it was not tuned on

The constants were chosen on `van-lte`, `drone-lte` and the first halves of three traces of `van-lte-more`. Two late fixes came from runs of the whole of `van-lte-more`, so that is not held out. One seed each, or two for the first row, with the frames' evidence off and on:

| | kbps | No picture | Changes a minute | Padding |
|---|--:|--:|--:|--:|
| Three recorded uplinks that no viewer had been tried on | 2,066 → 2,116 | 4.95 → 4.80% | 1.5 → 1.6 | 4.1 → 1.2% |
| 3G | 329 → 370 | 31.9 → 31.7% | 1.2 → 1.6 | 11.4 → 4.2% |
| The agent's x264 | 1,404 → 1,786 | 5.99 → 5.92% | 4.4 → 4.9 | 13.6 → 2.1% |
| Stock x264 | 1,349 → 1,786 | 6.84 → 7.43% | 4.4 → 4.7 | 14.0 → 3.0% |
| libvpx | 1,340 → 1,780 | 6.20 → 6.14% | 5.0 → 5.2 | 13.4 → 2.1% |
| Chromium's encoder | 1,370 → 1,738 | 6.56 → 6.14% | 5.0 → 4.9 | 13.1 → 2.2% |
| A round trip of 160 ms | 1,146 → 1,683 | 9.41 → 10.47% | 4.0 → 5.5 | 11.2 → 0.4% |
| CoDel | 1,318 → 1,691 | 6.98 → 7.38% | 5.1 → 5.8 | 13.7 → 2.4% |
| A shaper as well | 774 → 894 | 5.59 → 5.70% | 2.4 → 4.5 | 16.8 → 8.5% |
| Beside CUBIC | 546 → 482 | 19.2 → 18.8% | 1.8 → 1.8 | 15.0 → 11.7% |

In the first row two traces are fast and one is too slow for the middle layer, so there was little to gain. The model in `TestACellularLinkIsFollowedByItsFrames` has room, and gains only 1 to 7% in rate:
there the gain is padding (12% to 2%) and time with no picture (3.2% to 2.6%), at 4.6 changes for 3.5. So the third more on the recordings may not hold on other radios.
`hotel-wifi` and Starlink at the camera gave the same figures, and Starlink at the viewer nearly so.

In Chromium, with the agent's VP8, through `steadycast link` on `TMobile-LTE-short.down`, one run of 140 s each on a busy machine: 83% of the time on the top layer for 53%,
padding of 1.5% for 10.5%, six changes for ten, and marked as stopped for 7.9% of the time, where it was 6.8%.

## What failed

- **The selector as it was, on the frames' rate.** 1,872 kbps, but 7.7% with no picture and 5.5 changes. A model of frames and reports, a hundred times as fast as `sim`, then searched some thirty constants.
  It found that two rates do as well as three, that the recent one should nearly ignore stalls, and that the step down should go by the mean and the wait. Measures of how much the rate varies added nothing.
- **Stepping down only on GCC's overuse** froze 0.2 points more.
- **A margin that shrinks while the link does not stall** gave `van-lte-more` a worst 1% of 97.0, and `van-lte` 4.8 changes.
- **We took any sudden wait for a stall.** On a link of 700 kbps a standby's handshake makes one, and frames of one packet then promised twice the real rate. A stall must now outlast 15 kB. Jitter that reorders passed for one too.
- **We took any standing queue for a download's.** The top layer on a bursty link makes its own.
- **Arrival times.** A camera's estimator outlives its session, and the next relay's clock is another. It then ignored every packet, and stayed on the base layer.
- **We expected to delete the prober's rules for radios.** Steady links with jitter, and every link before its second stall, still use them.

## A quicker climb at a join: not applied

At 100 ms a viewer is on target in 2.23 s. Of that, 0.8 s is the search for a token bucket, which no timing of frames can replace.
With [this diff](frames-are-probes-join.diff) it climbs once a short cluster has passed, and searches afterwards: 1.34 s, and 2.37 s for 4.06 at 200 ms.
But viewers behind a bucket then take a layer and lose it. On ten seeds each, the worst 1% of `links/policer` fell by 0.7 ± 0.6 points and that of `links/shaper` by 11 ± 16, and with `links/clean` they changed 0.45 times a minute for 0.33.

## Four old faults that other luck showed

- **A WebSocket that had fallen** restarted on its old layer, and so used up its requests for keyframes. It now leaves the layer when the picture stops: 2 of 700 seeds break, where 3 did.
- **A policer that had risen** (spell 50285). Each cluster waited a second for a keyframe to pass, so the search ran out of time and began small again. And a cluster that proved far more than before counted as in vain. Of 18 draws, 17 were late or stuck, and 2 are late.
- **Parity that came just too late** was counted on, so the keyframe waited for the viewer to ask. On 18 seeds of `long-lossy`'s bursts, frozen time went from 0.431% to 0.412%. `right_layer` breaks as often as before there, 15 times for 14.
- **A policer's first drop** came before the new layer was sounded, and passed for chance. The further connections then hid the policer for a minute. None of 100 seeds breaks, where 2 did. Leaving the layer once they were open did not help, since each probe passed through the bucket.

## Climbs beside a download

The same redraw took the gate's `links` to 0.4855 changes a minute, past its limit of 0.48. A quarter of the steps down beside a download came within 3 s of a climb. These were judged on Reno, CUBIC and BBR, with seeds from 11 on:

| | Changes a minute | Good picture, points | |
|---|--:|--:|---|
| A first failure waits 12 s, and not 3 | -0.02 ± 0.02 | none | Kept |
| A climb waits while a deep queue is above its mean | -0.01 ± 0.03 | +0.27 ± 0.23 | Kept |
| A second failure waits 34 s | -0.02 ± 0.02 | -0.33 ± 0.43 | |
| A layer that was just stepped down to is excused the queue | none | none | That case is rare |

The gate's figure is then 0.4799, so it has no slack.
