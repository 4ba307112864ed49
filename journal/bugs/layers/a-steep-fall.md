# A steep fall stopped the picture for over 2 s

Found by developers, while they tested other fixes.

**How it showed.** Links of 6 Mbps fell to 380 kbps, and the picture was back after up to 3 s: on 4 seeds of 20 of `keyframe-every-second`.

**Cause.** All that was sent before the news came must drain at the new rate, and 80 KB is as much as 2 s allow. The gauge needs two slow packets to measure a rate.
At 25 ms each, a report often ends after the first, and the feed then sent 15 to 38 KB more before the next.

**Fix, in part.** If a report ends with a packet that took 12 ms longer than the one before, on a link where none has for 8 s, and what is in flight would take 700 ms at that packet's rate,
video waits for the next report, or 60 ms (`feed/collapse.go`). It does not over TCP, on a link that others fill, or where frames have no time to wait.

| seeds of 60 that break `base_flows` | before | after |
|---|--:|--:|
| `keyframe-every-second`, to 25 s | 15 | 9 |
| `steep-fall` | 27 | 15 |

**Cost.** A hiccup on a smooth link delays a frame or two by up to 60 ms, at most once in 8 s.

**Tests.** `regressions/fall-between-two-reports.yaml` breaks `base_flows` without it. `TestVideoWaitsForTheNextReportAfterOneSlowPacketOnASmoothLink` has the rule's cases.

**What is left (open).** `steep-fall` is expected to fail, and so does `keyframe-every-second` on seed 5: by 2.2 s, where it was 2.9. There the link falls just as a keyframe of 58 KB leaves, and 86 KB are on their way at the first sign.
Until then the relay sees just what it would on a link that has not fallen. From a round trip of about 200 ms the top layer's own rate puts too much in flight, so no relay could keep the promise at such a fall.
Nearer, one could, by a bound on what is in flight that slows every keyframe. Or one could keep the lease through the wait, whose lapse costs about 150 ms.

**Both have since been tried in a rough form,** on 60 other seeds of `steep-fall`, and left out.

| | Seeds that break `base_flows` | Violations |
|---|--:|--:|
| As it is | 13 | 48 |
| [Paced at 1.2 times the layer, or a keyframe in 150 ms](a-steep-fall-slower-keyframes.diff) | 14 | 33 |
| A lease of 2.9 s | 29 | 79 |

The first makes every keyframe later, and ends the fault on no more seeds. Why the second is worse was not traced.
