# Scale only for the layers that are wanted, and convert colours cheaply

A camera that was watched only on its base layer still had every picture scaled to 720p, converted by way of RGB, and piped. That was a third of its cost.

## What each change gains

ffmpeg 5.1 alone on `forest` (1080p30 H.264 at 4 Mbps, BT.709), as fast as it goes, with no pipe. These are the least of three runs on a busy machine, where others were up to twice as high.

| | Cores |
|---|--:|
| Decoding alone | .17 |
| As it was, on six cores | .61 |
| One thread for the filters | .34 |
| ... and no conversion of colours | .24 |
| ... and `colormatrix` | .30 |
| ... and **`colorspace` with `fast=1`** | .25 |
| ... and straight to 360p by `area`, with no conversion | .21 |

Threads waste less at a camera's own pace: in a gateway, the decoder went from .33 to .29 on all layers, and to .23 on the base alone. The gateway's own process went from .23 to .18 there, with a quarter of the bytes to read.

**Colours.** The plan was to name H.264's colours in place of converting them. That does nothing for VP8, which is the default and can name none. `colorspace` converts YUV to YUV for about the cost of not converting, so both codecs use it.
It fails on a picture that names no matrix, so it is used only where the SPS names BT.709. A stream that stops naming one costs a new decoder.

**Size.** The size must change with no freeze, whenever a viewer climbs.

| Way | Why not |
|---|---|
| A second decoder, which catches up from the last keyframe (not run) | A climb would wait as a first viewer does, 0.6 to 2.2 s, and nearly every viewer climbs |
| A command to `scale`, or `eval=frame` (not run) | ffmpeg reads commands from the pipe that it is fed by, and the filters after `scale` are set up for one size |
| **Two chains of filters, each with a pipe** | Chosen. The lowest bit of a unit's serial number picks the chain. On ffmpeg 5.1 and 9 the picture at a change took no longer than any other |

Through a real gateway, a viewer of the base layer missed no frame while two others climbed.

Half the size is all that the second chain makes. It suits the base layer of both ladders, and the encoders already halved pictures by themselves.
An interlaced source is never halved, nor is one whose pictures may be encoded for a recording, nor any on Windows.

## The result

One pilot loops `forest` by RTMP to a gateway on six quiet cores of an AMD EPYC. Three runs alternated with three of `5e48cfb0`, whose layers were 180p, 360p and 720p.

| | `5e48cfb0` | `detail` | `motion` |
|---|---|---|---|
| Cores on the base alone | .58, .56, .60 | .48, .45, .48 | .50, .47, .51 |
| Cores on all layers | 1.14, 1.08, 1.10 | 1.22, 1.12, 1.17 | 1.28, 1.21, 1.20 |
| A pilot of 8 Mbps, base alone | .75, .72, .74 | .63, .57, .67 | |
| A pilot of 8 Mbps, all layers | 1.33, 1.22, 1.25 | 1.38, 1.27, 1.31 | |
| Recorded, all layers | 1.19, 1.05, 1.10 | 1.23, 1.13, 1.17 | |
| Recorded and unwatched | .15, .15, .16 | .15, .13, .15 | |
| Unwatched | .04 | .04 | |
| SSIM at viewers on 600 kbps, 2 Mbps and no limit | .23, .56, .83 | .49, .81, .83 | .41, .67, .83 |
| Thin lines kept there | 0%, 25%, 88% | 13%, 82%, 88% | 2%, 44%, 88% |

So the base layer alone costs a sixth less, for a picture of twice the SSIM. **All three layers cost 5% more**: the sharper encoders take 0.14 of a core more, and this saves 0.07.
What is left on the base alone is decoding (about .19), the check of each picture's syntax (.13) and the encoder (.07). On all layers the top one's encoder is the largest part, at .33, and only passing the pilot's video through removes that.

One run each on busy cores, on all layers: VP8 took 1.66, H.264 1.46, and H.264 with `--pass-through` 1.04. With conda-forge's ffmpeg 9, VP8 took 3.11 and its top layer fell to 20 frames a second.
