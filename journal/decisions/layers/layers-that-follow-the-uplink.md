# Layers that follow the uplink

**The problem.** A camera's layers had fixed rates, and a thin uplink shed them whole. With 3.5 Mbps a viewer got the middle layer's 1.2, and with 1.4 Mbps the base layer's 0.3.
On recorded cellular uplinks viewers got 1,370 and 1,896 kbps.

## What was built

- **The encoder.** ffmpeg cannot be given a new rate, but libvpx gives each picture the bits of the time since the last. The agent makes those times up anyway, so it shortens them (`encode/trim.go`).
  With ffmpeg 5.1 and 9, on two clips, the rate fell within 200 ms, with no keyframe. On a forest the top layer would not go under about 1 Mbps, nor the middle one under 350 kbps. After a deep trim a rise took up to 2 s there.
- **The allowance** (`upload/allowance.go`) is what all layers may take. On a steady link a shortage lowers it to 85% of what was delivered, and probes raise it.
  On a link that varies it is 85% of the frames' estimate, and falls to a tenth of that as the wait nears 130 ms.
- **Shedding and climbing** keep their rules, but go by each layer at its thinnest, which is the rate of the one below (`upload/thinnest.go`).
- **Relays are told** the most that a layer could have taken in the last 15 to 30 s, if the layer below it had rested.

Means of seeds 401 to 405, which nothing was tuned on. The traces were tuned on. Cells are the worst 1%, no picture, kbps, and changes a minute.

| | `drone-lte` | Four Irish drives, as uplinks |
|---|---|---|
| Before | 96.8, 8.47%, 1,370, 3.46 | 98.0, 2.60%, 1,896, 5.90 |
| Fixed rates, with the viewers' estimator (not kept) | 98.3, 8.61%, 1,414, 4.20 | 98.5, 2.50%, 1,685, 5.12 |
| **Rates that follow** | 98.4, 8.68%, 1,604, 3.53 | 97.1, 2.00%, 2,245, 3.76 |

The real agent, behind `steadycast link`, kept its top layer through a fall from 10 to 3 Mbps, at 2.1 Mbps. On 1.2 Mbps it sent the middle layer at 720 kbps.

## One estimator

A camera whose layers follow has the viewers' estimator, with [its margin from the link's variation](a-margin-from-the-links-own-variation.md). We tried that for all cameras, to be rid of `NewUplinkEstimator`: it is the middle row above.
The worst 1% gained, but layers changed more often on LTE, past the limits of `TestACellularLinkIsFollowedByItsFrames`, and links that fade evenly got a ninth less video. With the viewers' wariness as well it was a sixth less.
So cameras with fixed rates keep their fixed margins, and the selector keeps two sets of constants.
Probes and frames remain two ways into the estimate, for the reasons in [links that fade](links-that-fade.md#what-failed).

## What each part gains

A smaller `drone-lte` on seeds 1 and 2. With fixed rates it had 9.55% without a picture, 1,381 kbps and 3.45 changes.

| | No picture | kbps | Changes |
|---|--:|--:|--:|
| The rate follows, and may triple in a second | 10.64% | 1,415 | 2.0 |
| Only the estimate's rise is limited, and not the return from a drain | 11.30% | 1,651 | 2.5 |
| The middle layer needs room for 3.4 times the base, and shortages shed too | 10.25% | 1,613 | 2.5 |
| In a deep fade, layers are shed by the recent rate | 9.87% | 1,558 | 3.4 |
| No limit on the rise | 9.84% | 1,601 | 3.4 |

Shortages then added nothing on such links, and were taken out again.

## What failed

- **We expected a thinner layer to freeze less.** It froze more, by up to two points. A fixed layer is shed early in a fade, while a keyframe of the base still gets through.
  A trimmed one was shed when the link had all but stopped, and freezes lasted twice as long.
- **Shedding to the base after any wait of 250 ms** won back the dark time, with 7.4 changes a minute.
- **Letting the trimmed layer into a longer queue** gained nothing.
- **Trimming beside other traffic.** An overloaded queue that others share delivers most of whatever it is sent, so each trim took off only a fifth, seconds apart. One such camera was dark for 26% of the time, for 0.3%.
  Beside an upload, 15% of the survey's cases broke a promise, for 6%. A layer is now shed whole there, and comes back only at its full rate.
- **Telling relays the present rate.** A viewer with little room moved up to a top layer of 1.25 Mbps, which let the middle one rest. The top one then doubled, and the viewer fell back.
- **x264** follows timestamps only with `force-cfr=0`, which holds each picture back until the next. So H.264 keeps its fixed rates.

## What it costs

After a fall to 1 Mbps that ends, a viewer takes the trimmed middle layer meanwhile, and is back on the top one up to 13 s later than from the base.
On steady links of 1.7 to 3 Mbps nothing is gained, since a top layer that rests must have room beside the middle one.
On the Irish drives some cameras are never found to vary, and wait 17 s for a layer after repeated fades. They make up the worst 1%, which was 94% on one seed.
When a still scene begins to move, the encoder's first frame is as large as ever. On 0.9 and 1.4 Mbps the trimmed middle layer then freezes for about half a second, which breaks `base_flows`. On 0.9 Mbps the base layer alone did not freeze. That has [since been mended](../cameras/a-still-scene-on-a-thin-uplink.md).
