# Looking again

**The problem.** In a trial as an inspection firm would make it, whoever thought that they had seen a crack could not pause, go back or zoom. The page had had every one of those frames, and had thrown them away.

## The design

| keep | 30 s at 720p | |
|---|--:|---|
| decoded frames | 1.2 GB | not built |
| a JPEG of each | an encoder's work at every frame, and other pixels | not built. Plain WHEP without WebCodecs would need this, so it holds one frame |
| the chunks that the decoder was given | 13 MB, and no copy | chosen |

- **The buffer is in the worker.** Frames that were posted to the page as they came would queue without bound behind an `alert()`.
- **A hold is a copy of it**, made in the task that copies the screen. So nothing that comes later can evict or renumber a held frame, and there is no pinning to get wrong.
- **The page decodes it**, with a decoder of its own, configured anew for each pass from a keyframe. A change of layer, codec or publisher then needs no code. Pictures are matched to frames by the chunk's serial number, never by counting.
- **Only frames that were drawn are offered.** The others have not passed the last check of their age, so their times are not proved. They show as gaps.
- **A frame keeps the time that a live still would have had.** The best bound of a whole run would be a little tighter, but one frame would then have two times in two holds.
  Its identity is its run and RTP timestamp, which also measures the gaps: the bounds move at a failover, and would make false ones.
- **The caption changes in the task that paints the picture**, not when the frame is asked for.
- **A held picture counts as stopped** in `state` and the events. Otherwise a portal's own badge would say LIVE over it.

## The cache of decoded frames

Headless Chromium with no GPU, on two cores that it shared with the relay and the publisher. One run each, of 90 steps back and 25 random jumps, at 720p in VP8 with a keyframe every 0.6 s.
Times are in ms, from the call to the painting. Memory is the renderer's, anonymous and shared; it was about 140 MB before the hold.

| kept as, and painted by | step: median, worst | jump: median, worst | memory after |
|---|--:|--:|--:|
| 17 `ImageBitmap`s, `drawImage` | 0.7, 313 | 67, 123 | 666 MB |
| 43 copies of the planes, `drawImage` | 7.5, 154 | 80, 165 | 639 MB |
| the same, with `willReadFrequently`* | 5.9, 127 | 52, 108 | 633 MB |
| planes, `bitmaprenderer`* | 10.8, 127 | 60, 134 | 647 MB |
| planes, not painted at all* | 0.8, 119 | 63, 113 | 203 MB |
| **planes, `copyTo` as RGBA and `putImageData`*** | 3.0, 155 | 61, 138 | 220 MB |

\* With 11 s in the buffer, not 30.

The wrong guess was that closed bitmaps were waiting to be collected. The 400 MB was shared memory, which grew with the images drawn, as a cache of the compositor's would. Planes stayed, since they halve the worst step.

A miss costs the decoding from the keyframe. With test cards that had no keyframe in 30 s, a jump took 680 ms at the median, and the worst step 1.5 s.
To ask for keyframes would shorten that, but would cost every viewer of the camera, so the page does not.

## After ten minutes

Two cores were too few for these beside the other work on them, as the rows say.

| | memory at 2 min, and at 10 | hold | step back | jump | return |
|---|--:|--:|--:|--:|--:|
| base layer | 95, 109 MB | 34, 90 | 2.1, 136 | 51, 135 | 2.9, 6.6 |
| no limit, but at 360p by the end | 122, 130 MB (164 at most) | 50, 130 | 2.5, 379 | 35, 110 | 3.2, 18 |
| sixteen on the base layer, of which the wall had paused eight | 326, 343 MB | 18, 43 | 1.5, 93 | 32, 98 | 1.8, 5.8 |
| sixteen, all moving, after 50 s only | 333 MB | 19, 40 | 1.0, 149 | 30, 98 | 1.5, 7.0 |

Times are the median and the worst. In every run here, the picture underneath was within its deadline at each sample, 20 ms apart, while frames were stepped through.
Firefox 153 was tried once, on busy cores: at 720p its first step took 1 s, a jump 0.7 s, and other steps 54 to 85 ms. No hardware decoder, Safari or real phone was tried.
