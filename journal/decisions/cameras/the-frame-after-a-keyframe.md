# The frame after a keyframe

**The problem.** With the default layers, VP8 froze viewers on clean links that just carry their layer, and H.264 did not.
A lower layer's keyframe is near the coarsest quantiser. libvpx makes the next frame at the quantiser that it had before, so that frame restores all the detail at once.
Sizes below are in ms of the layer's bitrate, of which a mean frame is 67. That frame took 220 to 400.

The clips are `flight` and `forest` of [sharp layers](sharp-layers.md), with ffmpeg 5.1. The search was on `flight`. `forest` then decided between the best, so only the lab's pipeline footage and the ladder `motion` were never tuned on.

## Options

| Option | Outcome |
|---|---|
| Make H.264 the agent's default | It never froze, and takes a fifth less CPU. But it cannot follow a thin uplink, and a player with no H.264 would need the gateway's change of codec. It is also a little less sharp |
| Refine by bands after every keyframe | An earlier trial. The frame fell to 50, but `forest`'s middle layer lost 0.11 of SSIM |
| A smaller buffer alone, of 150 or 250 ms | 260 to 280 on `flight`, and at 150 ms the frames' sizes swung between 20 and 105 |
| Give that frame a twentieth of its bits, by its timestamp | 210 to 240. With a full buffer libvpx will not go much coarser than its mean quantiser |
| The keyframe too, which drains the buffer | 160 to 200 |
| That, with a buffer of 250 to 330 ms | 80 to 160. But `forest`'s keyframes grew from 155 to 220: a buffer just over its best level lowers the coarsest quantiser by up to a quarter |
| That, and never refill the buffer by smaller frames (`-undershoot-pct 0`) | The keyframes stay at 155. Over 60 to 100 s the rate is just what the timestamps allow |
| Shares of 0.05, 0.15, 0.5 and 0.75 | `forest`'s middle layer kept 77% of its thin lines, for 83%. A frame far over its target misleads the rate control for half a second |
| **Shares of 0.05, 0.3 and 0.7, and then 1.15 until those are repaid** | Chosen: 81%, and the whole bitrate |

The top layer's frame after a keyframe is 60 on a moving scene, so it is left as it was: easing cost it 0.3 dB and gained nothing. VP8 stays the agent's default.

## Numbers

One encoder, with a keyframe every 9.5 s. The gap is the longest between two frames beyond a link with 21% of room.

| Before, after | Frame after a keyframe, at most | Gap, ms | PSNR, dB |
|---|--:|--:|--:|
| `flight`, base | 306, 133 | 257, 155 | 32.50, 32.44 |
| `flight`, middle | 401, 160 | 343, 147 | 35.35, 35.25 |
| `forest`, base | 250, 66 | 206, 140 | 26.01, 26.00 |
| `forest`, middle | 331, 98 | 272, 150 | 28.30, 28.24 |

Over 10 s with a keyframe on request, the middle layer keeps 81% of `forest`'s thin lines and 92% of `flight`'s. It kept 83% and 94%, and H.264 keeps 77% and 90%.

`lab/encoder/tight` ran the real programs three times on a quiet AMD EPYC, with four cores for each and the builds side by side. Freezes are of both viewers in 126 s. CPU is that of all its programs in 140 s.

| | Freezes on `flight` | On `forest` | Longest gap | CPU, s |
|---|---|---|--:|--:|
| VP8 at `e0295162` | 8, 9, 6 | 9, 0*, 13 | 465 ms | 123 to 138 |
| VP8 now | 0, 0, 0 | 0, 0, 0* | 181 ms | 126 to 132 |
| H.264 | 0*, 0*, 0* | 0*, 0, 0* | 181 ms | 112 |

In the runs with a star, the viewer on 1,600 kbps never left the base layer, and their CPU is left out. That was [another bug](../../bugs/layers/a-first-keyframe-stood-for-the-rate.md).

## What it costs, and what is left

- The picture is coarser for about half a second after each keyframe of a lower layer, where it was for one frame.
- A hover still makes outsize frames. The buffer fills there, and a keyframe of `forest` took 317. The frame after it fell from 400 or 500 to about 250, in a trial with nearly these shares. The start of a movement is as it was.
- Two viewers at one address are probed together for their first 25 s. On a busy host that froze the one on 400 kbps five times in one run, and it was not traced.

## Costs that an independent test found

These are single runs of the real agent on a clip of 640x360, beside `cb79b052`.

- H.264 from a source of 5 to 15 pictures a second uses 8 to 13% less of its rate, and loses 0.2 to 4 dB. Its keyframes lose up to 5.5 dB, since their smaller bound is also x264's whole buffer. At 10 a second, gaps of over 200 ms on a tight link fall from 16 to 1, by the frames' sizes.
- With 50 keyframes in 31 s, as when viewers keep joining, VP8's eased layer loses 1.2 to 2.4 dB.
