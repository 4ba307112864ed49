# Sharp layers: more pixels and fewer frames at the same bitrates

Inspectors watch in order to find cracks. The layers were 180p, 360p and 720p, all at 30 frames a second, and the lower two hid most thin lines.
Two ladders were built. `detail` is the default, because it costs less than the 0.3 points of good picture that we had agreed to pay.

The clips are two made-up flights over real drone photographs, with noise and painted cracks, as 1080p30 H.264 at 4 Mbps. `forest` is the harder.
*Lines* is the share of the source's thin dark lines that keep half their contrast. Nobody has judged 15 frames a second by eye.

## What each change gains

One encoder by itself, on `forest`, with ffmpeg 5.1 and libvpx 1.12 on a busy AMD EPYC. Cores vary by a quarter between runs.

| kbps | Size | libvpx's speed | Made, kbps | SSIM | Lines | Cores | |
|--:|---|--:|--:|--:|--:|--:|---|
| 300 | 180p30 | 12 | 302 | .26 | 1% | .04 | before |
| | 360p15 | 12 | **539** | .27 | 2% | .06 | |
| | 360p15 | 8 | 302 | .46 | 14% | .06 | |
| | 360p15 | 6 | 302 | .48 | 16% | .08 | `detail` |
| | 270p30 | 8 | **578** | .22 | 2% | .07 | |
| | 270p30 | 6 | 301 | .41 | 5% | .09 | `motion` |
| 1,200 | 360p30 | 12 | 1,196 | .55 | 31% | .09 | before |
| | 720p15 | 12 | 1,071 | .66 | 57% | .18 | |
| | 720p15 | 8 | 1,210 | .79 | 83% | .21 | `detail` |
| | 720p15 | 6 | 1,211 | .80 | 85% | .30 | |
| | 540p30 | 8 | 1,207 | .68 | 53% | .17 | `motion` |
| 3,500 | 720p30 | 12 | 3,499 | .83 | 91% | .36 | before, and both ladders |
| | 720p30 | 8 | 3,505 | .87 | 95% | .46 | not worth a tenth of a core |

x264 was `veryfast` on two threads. Live layers now use `superfast` on one, which pass-through's already did. Recordings keep the old settings.

| x264 on `forest`: SSIM, lines, cores | `veryfast`, two threads | `superfast`, one |
|---|---|---|
| 360p15 | .40, 6%, .06 | .42, 7%, .03 |
| 720p15 | .72, 63%, .20 | .73, 66%, .12 |
| 720p30 | .84, 88%, .47 | .85, 88%, .29 |

At 15 frames a second x264 leaves up to a fifth of the bitrate unused, since its buffer is only two frames. `-crf 16` under the same limit used more at 720p15 (.76), but less at 360p15 on `flight`, and was not taken.

## Three things that a larger picture broke

**libvpx can take twice its bitrate.** The first plan was speed 8 everywhere. Above speed 6, an encoder that is at its coarsest quantiser gets worse with every frame, and its frames grow.
So a layer that is short of bits gets speed 6 if it is small, and 8 if it is large. Others keep 12, and their cost.
On `forest` with a violent shake added, 720p15 at speed 8 still made 1,610 kbps. Speed 6 held that clip, for 0.09 of a core on every camera, and would not hold every clip.
Instead a leaky bucket (`overshoot`) leaves out up to every other picture while a layer is a second over its bitrate. Through a real gateway, that clip then reached a viewer at 1,181 kbps and 13 frames a second.

**The first frame of a movement was huge.** libvpx polishes a hovering picture down to its least quantiser, and encodes the next frame with that.
These are the queue on a link that just carries the layer, and the SSIM of the hovering picture against 720p, on `forest`:

| Layer | Least quantiser 6 | 16 | 24 | 32 |
|---|---|---|---|---|
| 180p30, before | 334 ms, .64 | | | |
| 360p15 | **1,339 ms**, .87 | | 562 ms, .86 | 362 ms, .85 |
| 270p30 | 544 ms | 294 ms, .76 | 248 ms, .76 | |
| 360p30, before | 319 ms, .87 | | | |
| 720p15 | 646 ms, .99 | 486 ms, .99 | 428 ms, .98 | 352 ms, .98 |

So the least quantiser rises with the pixels for each bit a second: 6 for the old layers, 15 for `motion`'s and 32 for `detail`'s. The moving clips' scores did not change.
libvpx's `-drop-threshold` did not help: it drops the frames after the large one.

**A keyframe of four mean frames would take twice as long.** Its bound is now in the camera's pictures, so it stays at 133 ms of the bitrate.

## What fewer frames cost

`steadycast survey --against detail` runs each case with both. The lab's usual camera is `motion`. These are `detail`'s, less `motion`'s, with 95% intervals.

| | Cases | Good picture, points | Cases with a broken promise |
|---|--:|--:|--:|
| links, seeds 101-120 | 380 | −0.18 ±0.33 | 14.2% to 14.5% |
| faults | 280 | −0.01 ±0.05 | 5.0% to 8.2% |
| cameras | 260 | −0.51 ±0.54 | 4.2% to 9.6% |
| those three | 920 | **−0.22 ±0.20** | 8.6% to 11.2% |
| crowds, seeds 101-105 | 60 | +0.08 ±0.25 | 5.0% to 6.7% |

The cellular scenarios were run with `keep_every: [2, 2, 1]` on every camera, and without. Each pair is `motion`, then `detail`, as the means of seeds 1 and 2.

| | Good picture | Worst 1% | No picture, over all time |
|---|--:|--:|--:|
| `van-lte` | 99.32%, 99.33% | 94.73%, 95.19% | 5.84%, 6.36% |
| `van-lte-more` | 98.92%, 98.94% | 95.08%, 94.51% | 6.74%, 6.82% |
| `van-lte-noisy` | 99.69%, 99.67% | 98.54%, 98.82% | 5.95%, 6.59% |
| `drone-lte` | 99.03%, 99.13% | 95.75%, 96.69% | 9.09%, 9.67% |
| `two-modems-van` | 99.20%, 99.46% | 97.74%, 98.56% | 0.32%, 0.37% |
| `two-modems-drone` | 98.35%, 98.46% | 96.19%, 95.67% | 1.16%, 1.13% |

On those, `detail` gains 0.08 points of good picture, and is without a picture for 0.3 points more of all time. So it freezes a little more. A gap of 200 ms is a freeze, and at 15 frames a second a repair or a failover has 33 ms less of it to use.
Of the 32 cases that broke only with `detail`, 11 are viewers on lossy cellular links who passed the limit of 1% frozen or a time limit, and 4 are cameras beside an upload.
Nine replay real encoders' recordings of 30 frames a second, whose skipped and oversized frames the lab doubles for such a layer. Eight cases broke only with `motion`.

The relay, the viewer and the page already measured each layer's own interval, so none of their judgements changed, and those of `5e48cfb0` play the new layers through a kill and a drain.
The checker did assume one frame time. The page took a still for no sharper if it was no larger, which a middle layer of 720p made wrong.

## Which pictures a layer keeps

- One in a whole number, so that frames are evenly spaced, and the nearest to the layer's rate. "At most 15" would have made 8 of 16 and 10 of 20, where one lost frame is a freeze.
- A picture that fills half of the layer's box or less keeps all its frames. A 640×512 thermal camera would otherwise lose half of them on the middle layer, and gain no pixel.
- Both lower layers keep the same pictures, and the top layer has them too. So a change of layer, a still and a recording all find the same frame.
