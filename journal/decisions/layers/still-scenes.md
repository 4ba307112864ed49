# What a layer costs when nothing moves

**The problem.** A parked camera gives its encoder little to say: libvpx's layers fall to about a tenth of their rates. Everything took the
measured rate for the layer's cost, and the measure took seconds to follow a rise. So when the scene moved:

| Who believed it | What followed |
|---|---|
| the selector, and sites' budgets | viewers had been lifted to layers that did not fit |
| the feed's pace | a fast link had been proved only for the small rate, and was paced to that. One whose limit was known did not freeze |
| the feed's limit on bytes in flight | it took the first full frames for a collapse, and slowed to 70% of the small rate |
| the publisher | it restored layers that its uplink could not carry, and told the relay of a new rate only once a second |

## Options

*Filler* (in `6487efe` and before) padded a still picture up to 85% of its rate. It worked, but only for our own agent, and a parked camera
cost as much data as a moving one. *Pacing by the size of the frame in hand* came earlier still. It stays, but cured only single frames.

**Now a rung's `Rate` is what the layer takes while the scene moves**, and nearly all who read it are right without a change. The meter
(`media.Meter`) already began afresh when the rate changed; it now remembers the busiest such spell, for ten minutes. A publisher that knows its
encoder's rates declares them. For the rest, three outsize frames in a row are a new rate, which is told at once. A viewer whose link is known
to end below it steps down without waiting for the queue, and a publisher sheds in advance a layer that only stillness lets through.

`steadycast sim scenarios/regressions/still-scene.yaml --seeds 1-10`:

| | good picture | worst 1% | frozen | violations |
|---|--:|--:|--:|--:|
| the measured rate | 89.37% | 42.95% | 2.56% | 1,313 |
| **the rate in motion** | 100% | 100% | 0% | 0 |

A constant rate has one spell, so nothing changes for it: `steady-sweep` and `changing-links` gave the same figures on seeds 1-3.

On real processes we used footage that moves for 10 s and rests for 20, and `steadycast watch` behind `steadycast link` at 0.5, 2, 5 and 100 Mbps
for 95 s. Of about 375 viewer-seconds, 47 had under 25 frames at first and 3 with filler. Now none had, with libvpx's rates declared or not,
nor with libx264's undeclared. That was one run each, before the last two changes below; one more after them, declared, had one such second.
Footage that starts still was run only on a machine so busy that the encoders skipped pictures, which hid the result. Its frame sizes, replayed in `sim`,
left viewers at 100 Mbps frozen 0.05% of the time undeclared, and not at all declared.

## What went wrong on the way

- **A still scene's fall went unnoticed**, and wore the long mean down. Its frames are so uneven, and its keyframes so large beside them, that no
  difference was significant. A fall by a third now counts whatever the spread.
- **A movement begins with an overshoot**: libvpx's first frame was 6 to 8 times the mean. Averaged in, it more than doubled the rate, and a 5 Mbps
  viewer was stepped down for nothing. The new rate is that of the smallest of the three frames.
- **Remembering every peak** would keep viewers low after an encoder has really been turned down, as a browser's is on a bad uplink. Two older tests said
  so. Keyframes tell the two apart, since a still scene's stay large. And a fall of under a third is believed after 10 s.

## What still falls short

A camera that declares nothing and has not yet moved cannot be told from a small one. Fast links are hardly harmed, but narrow ones are given
too much until the first movement. Over 12 seeds of such a camera, viewers on 0.4 to 1 Mbps were frozen 0.9% of 100 s, and those on 1.6 to 3 Mbps
0.25%; with the measured rate it was over 2%. Its keyframes' size hints at more, but a constant-rate encoder's can be as large.
