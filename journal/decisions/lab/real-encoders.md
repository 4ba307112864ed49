# Real encoders in the lab

**The problem.** The lab's cameras were ideal: frames within 15% of the mean, keyframes of exactly four, every request answered with the next frame.
Every scenario held. Yet stock Chromium, publishing a still scene to a viewer on 2 Mbps, gave nine layer changes and 4 s frozen in 110 s.

## The recordings

`go run ./lab/encoder/recorder NAME` films for three minutes, in real time. The scene is the demo's footage for 18 s, then its last picture for 18 s,
with sensor noise throughout (`noise=alls=3`). Each layer is asked for about 90 keyframes, from 200 ms to 9.5 s apart. ffmpeg 5.1 runs under the camera agent, with
our settings or stock ones. Chromium 156 takes the scene for its camera and publishes VP8 over WHIP to a real relay, where a tap sends the PLIs and times the answers.
A square in the picture's corner says which scene a frame is of.

- **Chromium at rest** follows a small keyframe with three large frames, and then skips. On the middle layer: 7 kB, then 37, 43 and 44. On the base layer
  it skips up to 18 frames in a row, **a freeze of 630 ms that no relay can mend**. It does so when the last keyframe was seconds ago, and much less in a storm of them.
  With a third of the noise the middle layer sent 10 kB, then 38, 53 and 53, and the top 20 kB, then 128, 152 and 152.
- In two recordings Chromium ignored 84 requests, all within 292 ms of the last that it had heeded, and heeded 458, all from 310 ms on. Its lower layers send 75% of their `maxBitrate`.
- **Stock x264's keyframe doubles at rest**, to 11 mean frames, and it may run 25 frames ahead of its rate. With our agent's settings, 3.
- A noisy still scene is not cheap. Stock encoders spend 85 to 100% of their rate on it; the ideal one spends a tenth.

## The replay

A simulated relay asks for keyframes when it likes, so a recording cannot simply be looped. A fitted distribution would need a special case
for each of the habits above. The replay plays recorded frames in order, and when the next is of the wrong kind (keyframe or not, scene, start of a scene)
it jumps to one of the right kind. The question was which. Errors are against a second recording with other request times, over 30 layers and scenes:

| it jumps to the frame most alike in | rate: mean error, worst | largest 400 ms | most frames ahead of its rate, with periodic keyframes |
|---|--:|--:|--:|
| nothing | 0.7%, 4.1% | 13%, 65% | 1,195 |
| time since a keyframe and since the scene changed | 0.4%, 1.4% | 5%, 23% | 726 |
| those, and recent rate (`39a5504`) | 0.4%, 1.4% | 4%, 23% | 722 |
| those times, and backlog | 0.3%, 1.4% | 5%, 23% | 16, where the recording had 5 |
| **all four** | 0.2%, 1.4% | 4%, 12% | never 1.5 times the recording's |

**A wrong guess: that matching a second recording was enough.** The third row did, and was in use for a few minutes. With a keyframe every 2 s at rest it kept choosing large
keyframes and leaving before they were paid for, so x264 ran 8% over its rate for good, which its buffer forbids. Irregular requests had hidden that.
The burst was first measured by its 99th percentile. That fell on the edge of Chromium's half dozen bursts, where two recordings gave 23.5 and 33.5 and the
final replay 28.6, outside the test's 20%. It is now the maximum, within the same 20%.

Recorded / replayed, on recordings that the replay was not made from. Those of the stock encoders were made after the choice above (`-seed 4`), and the agent's
before (`-seed 2`). Sizes are in frames of the rate that the encoder was set to. `go test -v ./lab/encoder -recordings DIR` prints these for any others.

| | rate | spread | correlation with the last frame | median keyframe | next four frames | largest 400 ms | skipped | answer in ms: p50, p95 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| the ideal encoder, moving | 1 | 0.15 | 0 | 4 | 3.6 | about 15 | 0% | 17, 32 |
| x264, base, moving | 1.02 / 1.02 | 0.37 / 0.37 | 0.65 / 0.66 | 5.5 / 5.8 | 1.9 / 1.8 | 36.9 / 33.4 | 0.0% / 0.0% | 24, 38 / 17, 35 |
| x264, base, still | 0.86 / 0.85 | 0.48 / 0.50 | 0.36 / 0.30 | 11.3 / 12.0 | 2.7 / 2.5 | 37.5 / 33.9 | 0.0% / 0.0% | |
| x264, top, moving | 1.01 / 1.01 | 0.34 / 0.35 | 0.28 / 0.31 | 5.7 / 6.1 | 1.5 / 1.5 | 23.0 / 23.5 | 0.0% / 0.0% | 34, 51 / 26, 43 |
| x264, top, still | 0.99 / 0.98 | 0.23 / 0.23 | 0.97 / 0.95 | 9.9 / 8.7 | 1.1 / 1.0 | 30.7 / 31.3 | 0.0% / 0.1% | |
| libvpx, base, moving | 1.00 / 1.00 | 0.33 / 0.39 | 0.06 / -0.04 | 4.8 / 4.5 | 3.2 / 3.3 | 23.7 / 24.9 | 0.0% / 0.0% | 22, 38 / 20, 36 |
| libvpx, base, still | 0.94 / 0.95 | 0.94 / 0.95 | -0.33 / -0.34 | 4.6 / 4.5 | 4.6 / 4.8 | 23.7 / 25.1 | 0.0% / 0.0% | |
| libvpx, top, moving | 1.00 / 1.00 | 0.33 / 0.33 | -0.11 / -0.11 | 2.9 / 2.9 | 3.6 / 3.8 | 16.2 / 17.0 | 0.0% / 0.0% | 43, 63 / 37, 55 |
| libvpx, top, still | 0.99 / 0.99 | 0.24 / 0.31 | -0.24 / -0.32 | 3.3 / 3.0 | 2.9 / 2.9 | 17.1 / 17.3 | 0.0% / 0.0% | |
| chromium, base, moving | 0.73 / 0.75 | 0.59 / 0.56 | -0.07 / -0.16 | 3.8 / 3.6 | 1.9 / 2.2 | 21.5 / 21.2 | 2.9% / 0.5% | 19, 38 / 24, 35 |
| chromium, base, still | 0.71 / 0.71 | 1.61 / 1.68 | 0.09 / 0.10 | 3.2 / 3.4 | 6.5 / 6.8 | 44.9 / 42.9 | 4.9% / 5.2% | |
| chromium, top, moving | 0.98 / 1.00 | 0.49 / 0.50 | -0.09 / -0.05 | 3.8 / 3.7 | 3.2 / 3.2 | 21.1 / 22.4 | 2.0% / 0.0% | 46, 64 / 31, 48 |
| chromium, top, still | 0.98 / 0.98 | 0.58 / 0.62 | -0.06 / -0.03 | 3.9 / 3.9 | 7.9 / 9.0 | 25.1 / 26.7 | 0.1% / 0.0% | |
| agent-x264, base, moving | 0.97 / 0.97 | 0.18 / 0.18 | 0.30 / 0.28 | 3.3 / 3.4 | 2.4 / 2.3 | 14.6 / 15.0 | 0.0% / 0.0% | 17, 34 / 18, 34 |
| agent-x264, base, still | 0.85 / 0.85 | 0.23 / 0.23 | 0.39 / 0.38 | 3.6 / 3.6 | 2.7 / 2.7 | 14.5 / 15.3 | 0.0% / 0.0% | |
| agent-x264, top, moving | 0.94 / 0.94 | 0.27 / 0.27 | 0.18 / 0.18 | 3.5 / 3.5 | 2.0 / 2.0 | 14.5 / 15.2 | 0.0% / 0.0% | 28, 41 / 25, 38 |
| agent-x264, top, still | 0.80 / 0.80 | 0.20 / 0.19 | 0.49 / 0.49 | 3.6 / 3.6 | 1.8 / 1.8 | 13.9 / 14.3 | 0.0% / 0.0% | |
| agent-libvpx, base, moving | 1.00 / 1.00 | 0.34 / 0.35 | -0.12 / -0.08 | 3.9 / 4.0 | 3.1 / 3.1 | 17.4 / 17.7 | 0.0% / 0.0% | 21, 33 / 21, 36 |
| agent-libvpx, base, still | 0.55 / 0.55 | 0.77 / 0.79 | 0.34 / 0.34 | 4.0 / 4.0 | 3.4 / 3.4 | 17.3 / 18.2 | 0.0% / 0.0% | |
| agent-libvpx, top, moving | 1.00 / 1.00 | 0.25 / 0.26 | -0.13 / -0.13 | 2.9 / 2.9 | 3.3 / 3.3 | 15.5 / 16.4 | 0.0% / 0.0% | 41, 54 / 37, 51 |
| agent-libvpx, top, still | 0.99 / 0.99 | 0.29 / 0.37 | -0.23 / -0.33 | 3.5 / 3.7 | 2.5 / 2.4 | 15.4 / 16.5 | 0.0% / 0.0% | |

The late recordings were made at a load of about 40 on 32 cores. Chromium skipped 2% of its pictures and answered later, which the replay does not do.
By the test's limits that is three misses in 18, and libvpx's spread on the top layer at rest is a fourth. In the agent's, that same spread is the one miss in 12.

**It is a model of this footage.** On another cut (zoomed, twice as fast, twice the noise: `-seed 3 -noise 6 -filter hflip,crop=iw*0.6:ih*0.6,framestep=2`) 26 of 30 miss.
Keyframes are out by 20% on average and the spread by 59%; the rate by 4%, and by 40% for the agent's libvpx at rest. The replay is mostly the rougher of the two: noise calms an encoder.
No real camera's footage was at hand. `-footage FILE` takes any.

## What the ideal encoder hid

`steadycast sim` at `a1b0bf3`, with Go viewers, each file on its own seed, once, with `encoder` added to its cameras. The agent's declare their layers, as does the ideal one in the mixed scene.
Each cell is good picture, its worst 1%, and breaches (the stricter clauses' included). Nothing was tuned.

| | `steady-sweep` | with `scene: mixed` | `noisy-links` | `relay-faults` |
|---|--:|--:|--:|--:|
| `ideal` | 100%, 100%, 0 | 100%, 100%, 0 | 100%, 99.9%, 0 | 99.65%, 99.2%, 0 |
| `agent-libvpx` | 100%, 100%, 0 | 99.97%, 99.7%, 0 | 99.99%, 99.8%, 0 | 99.66%, 99.3%, 0 |
| `agent-x264` | 100%, 100%, 0 | 100%, 100%, 0 | 100%, 99.9%, 0 | 99.66%, 99.2%, 0 |
| `libvpx` | 100%, 99.9%, 0 | 99.94%, 99.4%, 13 | 100%, 99.9%, 0 | 99.65%, 99.2%, 3 |
| `chromium` | 100%, 100%, 0 | **98.24%, 89.7%, 263** | 99.99%, 99.9%, 0 | 99.65%, 99.2%, 0 |
| `x264` | 99.90%, 97.6%, 5 | **93.16%, 53.8%, 761** | 99.96%, 99.1%, 9 | 99.48%, 96.0%, 72 |

Our agent's settings keep the ideal encoder's scores. Stock ones do not, above all at rest. In the breaches that we read, a keyframe or the frames after it overload a link that
just fits the layer, and the viewer freezes or steps down. Some of Chromium's are its own skips. With the earlier replay, x264's mixed cell was 96.30%, 72.6%, 811: trust its size, not its digits.

Four viewers of still Chromium cameras on 2 Mbps, for 110 s, had 94.1% good picture and 2.2 changes a minute in `sim`, and 97.2% and 0.7 in `drill`. Neither froze.
That is milder than the five changes a minute that began this page, which a browser saw, of a scene that we did not keep.

## What the checker makes of them

It is unchanged. Feasibility needs one size of base keyframe, from the scenario alone. The largest recorded would excuse links that most keyframes cross in time, so it is
the median, and of two scenes the smaller. A camera's skips could be excused from the record, but the inspector sees them, and they mostly follow a keyframe that a relay asked for.
So they count, and a still Chromium camera cannot score 100%.

**Not modelled.** Layers jump independently, so only changes of scene strike all at once. Encoding takes `encode_delay`, whatever the frame. Chromium does not lower its rates on a thin uplink, or
send H.264. At another frame rate the same sizes, in mean frames, come at that rate. No hardware encoder was recorded.

## Chromium's overshoot is no new rate

We had put Chromium's steps down at rest to an overloaded link. The link was fine: the *meter* was wrong. Three outsize frames in a row meant a new rate, so for a moment
a layer of 1.2 Mbps was said to need 6. Its viewers stepped down, which asked for a base keyframe, after which Chromium skipped frames there.

| `survey cameras/chromium-still`, seeds 1-40 | broken | good picture | worst 1% |
|---|--:|--:|--:|
| before | 12 | 97.95% | 91.6% |
| such frames count as usual ones toward the last 2 s, but in full toward the mean | 21 | 69.0% | 10.2% |
| they do not count at all | 7 | 94.9% | 27.1% |
| **they count as they are paid back** (`media/overshoot.go`) | 7 | 98.45% | 96.5% |

The first try left the mean too high, probably because the skips that pay for them were taken for frames lost on the way. The second left it too low, and viewers took a forbidden layer. Every byte must count once.
On seeds 101-160, 13 cases broke before and 8 after, the worst 1% went from 84.7% to 97.1%, and layer changes from 0.65 a minute to 0.34. What is left is mostly freezes of 210 to 240 ms on the base layer, around a keyframe.

**Stock x264 at rest is not mended** (`cameras/changing-scene`: 15 of 60, before and after). A keyframe of 11 frames takes 290 ms on a link that just fits its layer. Either it is late, or the layer is withheld.

## Under the policy of `internal/bwe`

On seeds 1-40 of `survey`, 4 cases of `cameras/changing-scene` break a promise, and 4 of `cameras/chromium-still`. Those that we read were on links within 3% of the rate at which the layer is required.

- **x264 at rest** makes a keyframe of 160 kB or more now and then, which takes 290 ms or more at 4.4 Mbps. No sender can have it on time. The viewer is frozen about 2% of the time. We keep the layer, since the next one down would count as bad all of the time.
- **Chromium's** large frames after a keyframe leave a gap of 210 to 215 ms.

Such a frame also raises a queue, and overuse used to take the layer at the first freeze. Now that the selector bears a short fade, `cameras/changing-scene` is 99.5% good, where it was 97.5%.
