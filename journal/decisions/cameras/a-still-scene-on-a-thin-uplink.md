# A still scene on a thin uplink

**The problem.** Once [layers followed the uplink](../layers/layers-that-follow-the-uplink.md), a link of 0.9 to 1.4 Mbps carried a trimmed middle layer, where it had carried the base.
In the simulator that layer froze for half a second when a still scene moved, and we put that down to the first frame of the movement.

The simulator doubles a recorded frame for a layer of 15 frames a second, so we measured the real encoder. The first frame of a movement was 9 to 27 kB. **The frame after each keyframe of a still scene was 50 to 120 kB**, at any trim.
A trimmed frame should be 3 kB. Coming to rest made lumps of up to 30 kB as well.

All three have one cause. In a still scene libvpx's rate control sinks to its least quantiser, and learns that frames cost nothing there. It keeps that quantiser for whatever comes next.
A keyframe is bounded, and so is coarse, and the next frame refines the whole picture at once.

## Options

| Option | Outcome |
|---|---|
| Drop the outsize frame, and ask for a keyframe | The frame after that keyframe is as large. This would have passed in the simulator |
| Give that frame fewer bits, by its timestamp | Not built. Frames were as large at a third of the rate. With a full buffer libvpx keeps to its mean quantiser, and a still scene cannot empty the buffer |
| Start another encoder with a higher least quantiser | Not built. A hovering picture would stay coarse, and that is when an inspector looks closest |
| Shed the layer while the scene is still | Not built, for the same reason. It also changes layers at every hover |
| Raise the quantiser of the whole picture with a region of interest, and lower it in eight steps | The first frame of a movement fell from 27 kB to 5. After a keyframe there were still lumps of 20 to 40 kB, since all blocks cross the dead zone together |
| Make the picture coarse, and refine it a band at a time | The rate control's quantiser sank meanwhile, and refined the bands that were done in lumps of 30 kB |
| **The same, with the rate control given all its bits until the last band** | Chosen. The bands then set the rate |

`encode/refine.go` has it. ffmpeg's `addroi` cannot be changed as it runs, but `sidedata` can delete regions by the timestamp, whose remainder now says how many bands are coarse.
The agent sees a movement begin in samples of the picture, before it is encoded. This acts on every VP8 layer while the uplink has no room for some layer, since the base layer's frame after a keyframe was 16 to 30 kB too.
With room, the frames are the same byte for byte.

## Numbers

The largest frame, in kB, of a clip that rests for 7 s and moves for 5 s, three times over. `flight` is smooth and `forest` is full of detail. ffmpeg 5.1; 9 gave the same sizes where we compared them.

| Layer and rate | `flight` before | after | `forest` before | after |
|---|--:|--:|--:|--:|
| 360p15, 300 kbps | 17 | 4 | 14 | 6 |
| 720p15, trimmed to 400 kbps | 42 | 11 | 32 | 23 |
| 720p15, trimmed to 800 kbps | 51 | 11 | 43 | 23 |
| 720p30, trimmed to 1,800 kbps | 148 | 21 | 140 | 43 |

What is left on `forest` is the keyframe at the coarsest quantiser.

The real agent played those clips behind `steadycast link`, to a Go viewer, for 48 s. These are freezes, in one run each, on a busy host.

| Uplink and clip | 900 kbps, `flight` | 900, `forest` | 1,400, `flight` | 1,400, `forest` | 2,000, `forest` |
|---|--:|--:|--:|--:|--:|
| Before | 6 | 3 | 0, on the base layer | 5 | 3 |
| After | 0, on the base layer | 0, on the base layer | 0 | 1 | 0 |

That one freeze came while the scene moved and the encoder was 200 ms behind.
In a second run on 900 kbps, `flight` was on the middle layer throughout, with no freeze. `forest` froze four times, at frames under 5 kB, while the host held its encoder up for as long as 650 ms.

## What it costs

- After a keyframe, a still picture takes 1 to 4 s to be sharp again, from the top down. Before, it took one frame, which often did not arrive.
- A region of interest turns libvpx's cyclic refresh off until that encoder ends. The hovering picture of the test settles at 37.0 dB, for 39.5.

## What is left

[Easing](the-frame-after-a-keyframe.md) has since shrunk the frame after a keyframe. The outsize frames also reach viewers of a camera whose uplink has room. One whose own link only just fits the layer can freeze at a hovering camera's keyframe.
We did not refine by bands for all cameras, since every viewer on a good link would see the picture blur at each keyframe.
