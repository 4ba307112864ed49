# What the random search found

`steadycast search --seeds 1-30` broke a promise in 28 scenarios on its first run, when the scenarios written by hand nearly held.
Those all use the default camera, and links that do not change their kind. About half of the breaks were random loss on a long path, which parity now meets.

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

## Measuring, and not only finding

A list of failures does not say which matter. `--survey` gives the spread of good-picture time, and `--uplinks` and `--encoders`
put all the difficulty on the camera's side, so that a loss has one place to come from. We worked on seeds under 3000. These are others:

| `steadycast search --survey` | Groups | Good picture | Frozen | Broke a promise | Under 75% |
|---|--:|--:|--:|--:|--:|
| `--seeds 5001-5120` | 1,004 | 96.3%, 96.5% | 2.2%, 1.8% | 221, 168 | 44, 46 |
| `--encoders --seeds 5001-5400` | 1,172 | 96.4%, 96.7% | 1.0%, 0.9% | 62, 55 | 48, 42 |
| `--uplinks --seeds 5001-6000` | 946 | 92.5%, 97.1% | 3.1%, 1.0% | 265, 149 | 106, 38 |

Each pair is before and after: `898e415` and `854b73e`. [The uplink](../../decisions/publishers/uplink-shedding.md) was much the largest loss, and has its own page. The others:

| Finding | Cause and cure |
|---|---|
| `sixty-small-frames`: 55% good, now 100% | We had blamed trains with too few packets, and tried longer ones in vain. In truth a full packet of padding waited for longer than the gap between two frames, so a train never reached its rate. Padding is now small where the rate is low |
| Frozen for 140 s, with the base layer there to be had | The picture had stopped, and each keyframe of its layer reached the relay too old. Nothing was sent, so nothing broke, and nothing stepped it down. Two such keyframes now do |
| Frozen on the base layer ever after | A step down guessed the link at the layer's own rate, and at that pace a large keyframe is late. The pace now always allows for one |
| 12 s on the base layer, after a hop from a camera that had shed layers | The viewer proved again what it had measured. It now claims such a layer at once |

## What no sender can do

Most of what odd encoders still lose is one sum. A keyframe is `keyframe_ratio / fps` seconds of video, and a layer is required
when it fills 85% of the link. So its keyframe may need `0.85 × keyframe_ratio / fps` seconds to cross: 113 ms for the usual camera,
340 ms at ten frames a second, and 680 ms with a ratio of 8 as well. No layer can be entered without one, and it must be under 400 ms old.
The promises allow for that on the base layer, where they call it infeasible, but not on the others. Nor do they allow for `encode_delay`.

For each group that lost picture in the survey of encoders above, we added the encoder's delay, both paths' delays, and the target
layer's keyframe over the slower path:

| That least age is | Groups | Share of their loss, before | After |
|---|--:|--:|--:|
| over 400 ms: no sender could | 21 | 44% | 48% |
| under, but not with [the clock's margin](../../decisions/ages/frame-age.md) | 18 | 39% | 43% |
| within 50 ms of that | 14 | 9% | 8% |
| ample | 1, from 7 | 8% | under 1% |
| ample, but the first keyframe is a period away, since the camera ignores requests | 30 | under 1% | under 1% |

## Still open

- In the general survey, the groups under 75% did not become fewer. Of the 46, 19 have TCP or on/off traffic, and 26 of the rest have slow,
  late or outsize frames, or a camera that ignores requests.
- A keyframe that only just fits is made late by any probe, repair or other layer's keyframe before it.
- A viewer of a camera that has shed a layer does not prove its link for that layer. After a hop to a better camera it needs some seconds.
