# A margin from the link's own variation

**The problem.** On recorded LTE the worst 1% have a good picture 95% of the time. Most of the rest is one kind of event: a short fade on a link that had long been good.
The frames' mean weighs each byte, so the few of the base layer take 7 s to outweigh the fade, though the link is back at 8 Mbps. A layer that has failed then needs up to 1.45 times the room as well.

**The change** is in `capacity/variation.go`, `selector/wary.go` and `bwe/bucket.go`. It moves every run whose link stalls, and all of the simulator's tests and the survey passed with it, within their limits.

- The rate is read over each 400 ms, the time that a frame may wait. The lower bound is the usual such rate of the last 10 s, less 1.5 times its mean shortfall, and no more than that of the last second. That replaces the fixed margin under the mean.
- The time that a layer had lasted counts toward forgiving its failure.
- Two quick failures pass for a token bucket only if they leave the link at the same rate.

Means of seeds 8801 to 8805, which nothing was tuned on. Cells are the worst 1% (its worst seed), no picture, kbps, and changes a minute.

| | Without | With |
|---|---|---|
| `van-lte`, whose traces were tuned on. Without is seeds 1 and 2 | 94.5 (92.1), 5.84%, 1,753, 4.54 | 98.3 (97.7), 6.02%, 1,764, 5.10 |
| Four held-back [drives that fade](links-that-fade.md) | 94.4 (91.0), 3.77%, 1,990, 4.62 | 93.7 (92.4), 3.65%, 1,927, 4.04 |
| Three held-back HSPA+ and 3G traces | 94.1 (88.8), 0.24%, 3,144, 1.73 | 93.4 (89.9), 0.27%, 3,180, 1.85 |

On those seeds the worst 1% gained only on the traces that it was tuned on, so the change was first held back. Seeds 301 to 305, with a further set, decided it:

| | Without | With |
|---|---|---|
| `van-lte` | 94.7 (93.3), 5.95%, 1,772, 4.50 | 98.1 (97.1), 6.04%, 1,756, 5.05 |
| Mahimahi's two long LTE drives, whole and thinned, which it was not tuned on | 97.1 (96.2), 6.08%, 1,842, 3.10 | 98.7 (98.2), 6.14%, 1,870, 3.39 |
| The held-back drives that fade | 93.2 (91.3), 3.31%, 1,992, 4.58 | 93.2 (91.5), 3.22%, 1,932, 4.10 |
| The held-back HSPA+ and 3G traces | 94.9 (92.7), 0.24%, 3,150, 1.78 | 95.8 (93.9), 0.27%, 3,191, 1.90 |

So **it gains on LTE, tuned on or not, and is level on the other two sets** over all ten seeds. On a made-up link of bursts and short fades, in its test, it goes from 92.4 to 96.8.
The HSPA+ and 3G traces are `CityDrive`, `Corniche` and `highwayGold`, from `channelTraces` in `comnetsAD/ALCC`. They record single packets; the third is from Y. Zaki and others, "Adaptive Congestion Control for Unpredictable Cellular Networks", SIGCOMM 2015.
`CampusWalk`, `Highway` and `City` were tuned on, and went from 93.9 to about 96.8.

## What each part gains

`van-lte` on seeds 1 and 2, each row adding to the one before.

| | Worst 1% | No picture | kbps | Changes |
|---|--:|--:|--:|--:|
| Before | 94.7 | 5.84% | 1,751 | 4.55 |
| The derived margin, with no wariness | 95.9 | 5.92% | 1,726 | 5.03 |
| A narrower one, and wariness that lasting forgives | 97.5 | 6.01% | 1,781 | 5.53 |
| A bucket needs three quick failures | 98.0 | 6.05% | 1,786 | 5.54 |

Three failures cost a fading link behind a shaper 0.3 more changes a minute, so the rule compares the rates of two. That gave 97.6 for 97.9 on six seeds. Longer wariness then took off 0.3 changes.

## What failed

- **2,000 kbps on `van-lte`.** A model of frames and reports, about forty times as fast as `sim`, searched up to 33 constants. Within one more change a minute and 0.2 points more dark it found 5% more rate, and 13% is needed.
  Giving it the true past rate did not help either, so better measurement is not the way.
- **Leaving a layer late** looked best in the model. In `sim` it gave 1,881 kbps, with 6.34% dark and 6.2 changes. The model was right about climbing, and wrong about stepping down.
- **Stepping down sooner or later** only trades: a break-even delay of 100 ms gives 0.2 points less dark and 0.4 more changes, and 170 ms the reverse.
- **The same rule for cameras.** On the made-up LTE it changed layers 4.9 times a minute for 4.3, with no more video. The change left them their fixed margins, which [those that follow their uplink do without](layers-that-follow-the-uplink.md#one-estimator).
