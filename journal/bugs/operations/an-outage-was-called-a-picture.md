# Operators were told of a picture in the middle of an outage

**Found by** `TestOperatorsAreNotToldOfAPictureThatTheViewerLacks` on salts 8 and 9001. A viewer on 150 kbps had had no frame for 26 s, and for a second the relay said that it was on the base layer with nothing wrong.

**Cause.** The relay called a picture broken for 1.5 s after it last gave a frame up, because a dark viewer asks for a keyframe about once a second and each request makes it give one up.
But a request that crosses a keyframe is rightly ignored, and that keyframe then came late too. The salt only chose whether the test's one sample a second fell in the gap.

**Measured** ten times a second, on 900 runs of 36 thin links. These are the samples that were wrong for a viewer who had been dark for over 2 s.

| | Runs | Samples |
|---|--:|--:|
| Before | 205 | 1,805 |
| A request that crosses a keyframe prolongs an outage (other seeds, counting `NoLease` as wrong) | 19 | about 55 |
| And a long outage waits 3 s for the next request, and none ends before the viewer has reported a keyframe | 1 | 3 |
| And any request after the first picture begins one, as does a break under a lapsed lease or a late relay | 0 | 0 |

Those breaks are no fault of the link, so the choice of layers still ignores them. A feed whose lease has lapsed is now listed with no layer, since it sends nothing.

**What it costs.** After an outage of over 1.5 s, operators are told of late frames for up to 3 s after the last request, where it was 1.5 s. No packet has moved.

**Test.** `TestOperatorsAreToldOfAnOutageFromItsStartToItsEnd`.
