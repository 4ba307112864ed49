# A browser on a poor uplink

## The problem

Behind Mahimahi's `ATT-LTE-driving-2016.up`, a browser's camera was frozen for 21 to 50% of the time, and LiveKit's for 13 to 31%. We blamed the keyframes that follow late frames.

Chromium sent footage as VP8 simulcast (0.3, 1.2 and 3.5 Mbps, L1T3) through `steadycast link --camera`, 25 ms each way. Each picture had its capture time burnt in.
A Go viewer watched at the relay. A run lasts 70 s, and gaps over 200 ms count from the tenth second. We logged each frame at the relay beside Chromium's own statistics.

**The trace sets a floor.** Its gaps over 200 ms are 13.5% of it, and those over 330 ms, which no frame in hand can bridge, 11.5%. In one minute they are from 2 to 25%. So only a mean over starting points says anything.

## What we found

| | Cause | Change |
|---|---|---|
| D | Chromium takes each stall for congestion. Its estimate fell to 50 kbps on a link of 1 Mbps, and regained 8% a second. It then made 4 frames a second, and took 400 ms to pace out a keyframe | `ingest/discount.go` leaves stalls out of the reports, while the sender is under 450 kbps and the queue drains |
| S | Chromium drops frames in an outage, and the link bunches the rest. That looked like a leap of the timestamps, so a fresh keyframe was dated as 480 ms old | The answer agrees to `abs-send-time`, which shows that the time did pass |
| T | Chromium forgets a packet once it is reported, so few echoes came. One that had waited out an outage stood as the round trip for 7 s | An echo is asked for before the report. `ingest/departures.go` takes the uplink's queue out of it |
| R | A sender report that was held up passed for a setting of the clock. That added 110 ms to every age, and fed itself | A browser's reports are not searched for settings, and only unqueued reports set the time to encode |
| A | After the queue overflowed, Chromium was asked for seconds-old packets, and sent them ahead of fresh frames | `ingest/stall.go` gives those holes up |
| H | Keyframes that are asked for during the backlog come late, and spend the ration | Requests waited for a fresh frame. **Dropped: it gained nothing** |

## Numbers

Frozen time in %, from twelve starting points 10 s apart that we had not worked on. Old and new ran alternately, on 32 cores. The new build still had H.

| Start, s | 5 | 15 | 25 | 35 | 45 | 55 | 65 | 75 | 85 | 95 | 105 | 115 | Mean |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| The trace's gaps | 8.9 | 1.8 | 3.6 | 5.5 | 10.2 | 15.9 | 18.0 | 25.1 | 23.5 | 21.4 | 16.7 | 10.9 | 13.5 |
| 5e48cfb0 | 13.8 | 5.7 | 9.4 | 11.8 | 30.0 | 32.0 | 46.6 | 51.2 | 51.9 | 41.7 | 30.8 | 18.9 | 28.7 |
| New | 10.8 | 5.9 | 4.3 | 7.3 | 16.5 | 17.7 | 23.1 | 27.1 | 27.6 | 24.9 | 19.6 | 15.5 | 16.7 |
| 5e48cfb0 | 13.4 | 11.4 | 5.8 | 9.8 | 21.5 | 29.3 | 48.0 | 63.1 | 58.1 | 32.0 | 29.0 | 26.6 | 29.0 |
| New | 11.2 | 4.5 | 4.6 | 5.7 | 12.0 | 18.8 | 20.8 | 26.1 | 26.0 | 25.4 | 17.6 | 16.9 | 15.8 |
| 5e48cfb0 | 19.4 | 7.1 | 4.3 | 9.2 | 18.6 | 24.3 | 28.8 | 47.2 | 48.7 | 53.5 | 34.9 | 24.2 | 26.7 |
| New | 12.9 | 7.3 | 4.0 | 8.4 | 12.2 | 19.2 | 18.5 | 26.8 | 27.6 | 23.1 | 18.6 | 13.1 | 16.0 |

**The aim of 15% is missed.** What is left above the floor is the keyframe after each outage, and stalls of about 250 ms, whose frames are just too old to send.

| Mean of the twelve, run once | D | S | T | R | A | H |
|---|--:|--:|--:|--:|--:|--:|
| By itself, against 28.1 | 21.0 | 23.1 | 26.2 | 28.2 | 26.6 | 30.1 |
| All but this, against 16.2 | 23.6 | 18.1 | 18.9 | 17.4 | 16.4 | 15.9 |

A's gain is within the noise. It stays since we saw it cost 2 s in one run.

| Other uplinks | 5e48cfb0 | New |
|---|---|---|
| 150 kbps | 10.4, 1.1, 0 | 0, 0, 0 |
| 250 kbps, in bunches 120 ms apart | 100, 80.7, 50.1 | 29.5, 31.3, 31.0 |
| 2.5 Mbps | 0, 0, 0 | 0, 0, 0 |
| 2.5 Mbps, with 2% loss | 1.6, 0, 0 | 0, 1.1, 0 |
| `Verizon-LTE-short.up`, three starts | 1.7, 8.5, 4.4 | 1.3, 7.8, 10.1 |

No frame was shown over 377 ms after its burnt-in time. On the AT&T trace no age was understated. On the other links, 11 frames of the new build were, by up to 12 ms, and 19 of the old one, by up to 7 ms.
We did not trace those. A browser's ages count from arrival, so a wait before its encoder need not show.

## What failed

- **`x-google-min-bitrate`** of 120, 150 or 300 kbps. It also bounds the congestion window's brake, so an outage leaves a longer queue. At 120 keyframes are still paced too slowly, and any floor would overfill a link that is thinner.
- **Leaving out only stalls.** The jitter just after one still cut the estimate to the 60 kbps that the window had allowed. So under 250 kbps that jitter is left out too.
- **Leaving stalls out up to 1 Mbps** kept the middle layer on, and froze more: 23, 18 and 33% against 24, 17 and 28%.

## Why the test of Chromium's simulcast fails on busy cores

Beside three busy loops on three cores, Chromium takes 270 to 430 ms to encode each 720p frame in VP8, and 30 ms in H.264. It makes 2 to 5 frames a second, so the top layer cannot be on time, and the relay is right to withhold it.
libvpx's threads spin while they wait for each other, which is the likely cause. The test is unchanged.

## Measured again

With the same twelve starts, other footage and a busy host, three rounds had 18.3, 18.5 and 19.7%. No older build ran beside them, so we do not know whether the host, the footage or the code accounts for the rise from 16%.
After the trace's clean outages the picture was back within 0.1 s. Most of the rest is where the link is all but stopped before or after an outage: 2.7 s for a gap of 1.1, and 6.5 s for one of 5.6. We found nothing there to mend at the relay.

We then ran `038b6b1f` and the last code alternately. Each figure is the mean of six starts 20 s apart, run at once on five cores that other work shared. The host has 32, and its load is in brackets.

| Frozen, % | First | Second | Third | Mean |
|---|--:|--:|--:|--:|
| `038b6b1f` | 17.3 (107) | 17.7 (100) | 19.8 (36) | 18.2 |
| The last code | 19.8 (101) | 19.4 (70) | 16.9 (38) | 18.7 |

The older build no longer has 16% on this rig either, and the two differ by less than their rounds do. So this shows no rise that is due to the code, and cannot rule out one of a point or two.

## The smallest stream as layer 1 or 2

In 2 of the 38 earlier runs, and 4 of these 36, the viewer had no layer 0 from the tenth second, though Chromium mostly sent only 180p. Three of the four were of `038b6b1f`.

`ingest/ranking.go` places a stream by its rate after 400 ms, and two trade places only while both are live. Chromium starts its larger streams at a few frames a second, and soon stops them.
One that was measured under the smallest then stays below it, for as long as it sends too little. We did not log the relay's rates: this is from Chromium's statistics, the viewer's layers, and a test that ends in the same state.

A viewer is sent the lowest live layer if its own is not live, and the page takes the height from the picture. So the picture, its height and its age do not depend on the rank.
But the page calls 180p Medium or High, and a viewer who is capped at Low gets a larger stream while that is sent. Once the larger one flows, the order is right within 3 s (`TestAStreamThatBeganStarvedMovesUpOnceItFlows`).

**Not mended.** The cure is to rank by the keyframes' sizes, and by rate only between equals. But the choice of a layer takes rates to rise with the layer, and the simulator's keyframes state sizes too, so that needs the whole suite.
It was [mended later](../../bugs/publishers/smallest-stream-ranked-above-larger-ones.md), in that way.
