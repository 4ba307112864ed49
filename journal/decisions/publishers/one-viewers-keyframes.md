# What one viewer's keyframes may cost

Everyone on a layer pays for each keyframe, so a feed may ask for three at once and then one a second. That was wrong in two ways.

## It held up the step down

In RFC 8867 §5.1 a link fell, and the feed spent its ration on doubts about the upper layers. The base keyframe that would have ended the freeze then waited 560 ms for its turn.

A ration for each layer (`1ef2fee`) mended that: on seeds 1-32, `base_flows` broke 6 times and not 13. But a viewer who kept changing its wish then drew 63 keyframes in 20 s, which the test of liars caught.
So there is one ration again (`a66d51d`), with one more in reserve for a lower layer than the last one asked for. That too broke 6 times, and the rate in the long run is unchanged.

## An awful link spoilt its neighbours' picture

We put six viewers who lose 8 to 25% of their packets beside six whose links just fit a layer, on cameras whose uplinks just fit theirs. With the ideal encoder the six
were frozen 0.04% of the time at most. With stock x264, whose keyframes are 6 frames, they froze: two keyframes half a second apart are more than such a link drains.

A viewer who keeps asking now loses the right to be *urgent*, so its keyframes keep a second behind the last. Frozen share in `sim`, with x264, seeds 101-108:

| | the neighbours alone | before | after |
|---|--:|--:|--:|
| neighbours on the top layer | 0.24% | 0.28% | 0.21% |
| on the middle layer | 0.07% | 1.19% | 0.43% |
| on the base layer | 0.14% | 1.08% | 1.36% |
| the awful viewers, two groups | | 27.5%, 14.0% | 29.4%, 15.2% |

It applies only to keyframes of over five frames, above the base layer. Applied to all, it took the awful viewers of an ideal camera from 22% frozen to 31%, for nobody's gain,
and did not help x264's base layer either (1.77% to 1.83%, seeds 1-6). There even one keyframe a second is too many, and fewer would leave the awful viewer without a picture for over 2 s.

**So this is met for keyframes like our agent's, and missed for stock x264**: on its base layer, and on the middle one, whose good picture is 94.5% against 99.9% alone.
