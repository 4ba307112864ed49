# Early drops beside a download

**The problem.** Beside Cubic in a queue of 300 ms, the simulator's viewer had no picture for 11% of the time, and Chromium behind the real agent for about half of it. [We had blamed the agent's delay](whose-queue-it-is.md), and had not measured it.

## Where a frame's 400 ms go

Real processes, with raw 720p on a pipe, and headless Chromium behind `steadycast link` on 6 Mbps and 25 ms each way. The relay logged each frame's age and each report. The host was busy.

| Part | Base layer | Middle layer | Whose |
|---|--:|--:|---|
| The source. `ffmpeg -re -stream_loop` falls a picture behind at its first loop, and stays there | 28 | 28 | The test's. With the `realtime` filter in its place, 0 |
| Decoding, which the agent counts as a constant | 10 | 10 | Ours |
| Scaling, encoding and the way to the relay | 10 to 15 | 18 to 25 | libvpx's, mostly |
| Pacing, at 1.5 times the layer's rate | up to 40 | up to 45 | **Ours.** The relay hurried only for the gate's deadline |
| The link's queue | 195 to 300 | 195 to 300 | The download's |
| The way there | 25 | 25 | The link's |
| The way back, which the proof of age must count | 25 | 25 | [Cannot be measured](../ages/frame-age.md) |
| Decoding and converting in the page, with no GPU | 2 to 10 | 8 to 22 | The browser's |
| Two refreshes of the screen | 34 | 34 | The browser's |

So with no pacing at all, a frame can bear a queue of about 270 ms. Cubic spends two thirds of its cycle above that.

**Why the simulator differed.** Its viewer has no decoder and no screen, and so has 40 ms more, which is just enough for most of a full queue.
The page decoded frames of 366 to 396 ms and did not draw them. The relay took those for being on time, so it did not hurry them, and never sent the burst that ends a crest.
`sim.Options.Screen` now gives a viewer the page's last step. With it the simulator had 22% dark at 25 ms of encoding, and 32% at 45 ms.

## What was built

- **The page says how long it needs**, as `lead_ms` in its Wish, once it has had to refuse frames. The relay then paces for that deadline.
- **The relay makes the download lose a packet before frames are late** (`feed/earlydrop.go`). It sends a burst that overflows the queue, pauses its own video while the burst drains, and goes on with a keyframe.
  A loss at a full queue cost 650 ms or more, since the news takes as long as the queue. This costs about 300 ms, since the relay knows beforehand.

Simulated, with a viewer like the page, on 6 Mbps. Each row adds to the one above. Three or four seeds that we worked on.

| | No picture |
|---|--:|
| Before | 22% |
| Frames are hurried for the page's deadline | 16 to 18% |
| A burst of the right size, 15 ms before frames are late | 11 to 13% |
| A pause after it | 7 to 8% |
| The same, without the small bursts that follow the first | 10 to 11% |

A Go viewer on the top layer gained nothing from that at first. The pause must make room for the whole keyframe, and the relay must not give that keyframe up by a reading of the queue from before the pause. With both, it went from 10.6% to 6%.

## Numbers

Five Go viewers on 10 Mbps, among others of the same cameras, as means of seeds 911 to 915, which nothing was tuned on.

| | No picture | kbps | Changes a minute | Worst 1% | Padding |
|---|--:|--:|--:|--:|--:|
| Before | 12.0% | 2,276 | 2.4 | 65.2% | 2.8% |
| After | 7.2% | 2,713 | 2.9 | 79.5% | 8.1% |

**The target of 5% is missed.** Other links, with a viewer like the page, on two to four seeds: 20 Mbps went from 15% to 5%, 3 Mbps from 29% to 10%, a queue of 350 ms from 75% to 10%, Reno from 11% to 5%, and three downloads from 29% to 13%.

These are Chromium behind the real agent, for 60 s each. The host's load was 140 to 250 on 32 cores, so frames were often slow to encode and to draw. Before and after ran side by side, but for the last runs.

| No picture | Before | After |
|---|---|---|
| A source paced by `realtime` | 38, 43, 20% | 16, 29, 16, 37, 23, 11% |
| A source paced by `-re`, as in the first measurement | 51, 53, 46% | 22, 30, 14, 24% |

At a load of about 50, six runs of an earlier build had 8 to 21%. **The target of 10% is missed** on a busy machine.

## What failed

- **A burst that counts as loss.** The estimator took it for congestion, and viewers got a third to three quarters less video. It is now kept from the estimator.
- **Bursts beside BBR**, which ignores them: 16 to 22% dark, for 10%. Neither the queue's depth, its slow rise nor its steadiness told the two apart. That BBR empties the queue every ten seconds did.
- **Using the test for [a foreign queue](whose-queue-it-is.md).** A viewer who joins during a download takes most of its queue for distance, so that test never passes.
- **Going by the mean of the last reports.** On real processes, one frame that was slow to encode called for a burst. The best of three reports does not.
- **Sending whole frames at 3 to 10 times the layer's rate** gained nothing more, simulated or real.
- **Climbing at any time.** A higher layer raises the queue by 50 to 80 ms for a round trip. That called for a burst, the picture started again on the proven layer, and climbed at once: 3.6 changes a minute for 3.2.
  A viewer now climbs only in the trough, and has 2.8.

## What it costs, and what is left

The bursts take 100 to 500 kbps, which the download loses, and a metered viewer pays for. The download is also made to back off a little sooner than it would have. The link stays full.
The picture still stops once in each of Cubic's cycles, which sets a floor of about 5%. The first crest of a download is not foreseen.
A queue of 600 ms is too deep to overflow, and has no live picture, as before. WebSockets, delayed pictures, passed layers and a wall's small pictures are sent no bursts.
