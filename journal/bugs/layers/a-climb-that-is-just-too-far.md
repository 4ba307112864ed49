# A far viewer kept trying a layer that froze it

Found by the check on real processes.

**How it showed.** With `--max-asymmetry 2` and no fault, viewers at a round trip of 440 ms froze twice for 0.6 s every 18 s. The relay switched up, no frame of the new layer was shown, and it switched back a round trip later.

**The causes.** A layer whose keyframes keep coming late is withheld. But a complaint counted only within 450 ms of the keyframe, and these take longer than that to come.
And by the relay's own sum the keyframes did not fit: they took 63 ms, and had 56 to 60. Jitter moves that sum, and the viewer climbed by the best reading of many.

**The fix.** For a viewer with a credit for its way back, a complaint is dated a round trip earlier, and counts twice. To be taken, a layer needs up to 10 ms more, by the link's jitter.

| `farthest`, seeds 1-20 | seeds that freeze | freezes | good picture |
|---|--:|--:|--:|
| before | 7 | 20 | 64% |
| the first complaint withholds the layer | 4 | 4 | 59% |
| a margin of the jitter's deviation | 2 | 4 | 59% |
| of twice that | 0 | 0 | 57% |
| as built | 1 | 1 | 56% |

Twice the deviation also cost 3.6 points of good picture on smooth links, where nothing froze. As built, the first 1.5 ms of it do not count, and that is half a point. On seeds 101-160, 3 freeze where 22 did.

**The tests.** `TestAFarViewersSecondLateKeyframeWithholdsItsLayer` and `TestAFarViewerIsNotFrozenByOneClimbAfterAnother`.

**The cost.** More of the viewers at the very edge stay a layer low: the good picture of seeds 101-160 fell from 61% to 54%.

**What is left.** A first try can still freeze one. `TestAFarViewerDoesNotClimbToALayerThatFreezesIt` is expected to fail.
