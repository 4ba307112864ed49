# What the random search found

`steadycast search --seeds 1-30` broke a promise in 28 scenarios on its first run, when the scenarios written by hand nearly held.
Those all use the default camera, and links that do not change their kind. About half of the findings were random loss on a long path, which parity now meets.

**The search was wrong first.** It shortened a failing run to just past the violation. `right_layer` and `base_flows` limit a *share* of time,
so one freeze in a 5 s run broke them, and the small scenario no longer showed the large one's fault. Those two now keep their length.

Four findings were bugs with a plain cause. Each is in `scenarios/regressions/`. Figures are from `steadycast sim FILE --seeds 1-6`.

| Finding | Cause and cure | Good picture, before and after |
|---|---|---|
| `batches-hide-a-scouts-rise` | A scout's rise was too large to ignore and too noisy to believe, so the same scout was sent 32 times. Each such scout now makes the next one longer | 58.2%, 100% |
| `policer-comes-into-sight` | A policer was looked for only once. Overflow with no rise in delay now says that there is one | 94.2%, 100% |
| `deep-bucket` | A layer passed on the bucket's contents, and was taken though the next trial had measured the policer below it | 95.4%, 99.6% |
| Ten frames a second (`ten-frames-a-second` guards the edge) | Below | |

## A layer fits only if its keyframe does

At 10 frames a second a keyframe is 400 ms of video. The link has room for the layer's rate, and every keyframe comes late.
On 24 viewers of such cameras (200, 500 and 1,200 kbps; links of 0.4 to 3 Mbps), and on the one viewer of the regression scenario, whose keyframes only just fit:

| | 24 viewers: frozen | At the edge: good picture |
|---|---|---|
| As it was | 11.7% | 99.8% |
| Refuse the layer if the measured capacity cannot bring its keyframe in time | 6.2% | 98.7% |
| The same, with 30 ms to spare | 0.02% | 86.3% |
| Room to spare only once the layer has failed | 3.6% | 98.7% |
| **Have the trial itself prove the keyframe's rate**, with room to spare once the layer has failed | 0.7% | 99.8% |

Comparing with the measured capacity fails because most trials stop once they have proved the layer's rate, and never learn the limit.
These viewers are now steady one layer down, and so still break `right_layer`.

## Still open

Of 1,080 generated groups of viewers (seeds 100 to 219, before shrinking), 37 had a good picture under 75% of the time.

- Most have a camera of 10 or 15 frames a second, or very large keyframes. Where even the base layer's keyframe needs nearly all of the 400 ms, the margin for clock error leaves no picture at all.
- On links under about 600 kbps, with layers close together, a train holds too few packets to reach a verdict, and the viewer stays low. Making each further train longer did not clearly help, and was dropped.
- Constant cross traffic that overloads a link by a few percent looks like TCP, so a forbidden layer can be kept while the queue slowly fills.
- A change of address costs four one-way trips, since the new one must answer a check. From about 50 ms one way, that is a freeze.
