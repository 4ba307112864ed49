# A camera's uplink on the viewers' estimator

**The problem.** `upload` has [its own estimators, prober and pacer](uplink-shedding.md), for what is much the same question as a viewer's link asks.

## What was built

`upload/estimated.go` gives the uplink to `bwe.Estimator` and the viewers' selector, and `upload/paced.go` sends through the feeds' pacer, `send.Pacer`. Only the ladder differs: each rung needs what those below
it do as well, and the band lies at 95 to 100% of the link and not at 85%. Both governors stand behind one interface, and `--policy steadycast+bounds` or `+belief` picks the new one in `sim` and `survey`.
It is a suffix, and not a part of `--policy belief`, so that a change in viewers' figures has one cause.

With no further rule it held on 13 and 14 of `hard-uplinks.yaml`'s 16 groups. Generated uplinks then showed:

| What happened | The mend |
|---|---|
| A camera starts with all its layers. A thin, short queue dropped 94% of them for good, in runs too long to be many, so that was never called an overflow | `Loss.Choked`, in the rate controller. Viewers on that estimator get it too |
| Beside TCP the pace was too slow for repairs, and a repair waited in the queue as well | The pace rises with the backlog, and parity is planned for TCP's drops. Of 40 cases of `cameras/upload`, `+bounds` broke 22 with neither, 12 with the first, 24 with the second and 3 with both |
| A sender that holds frames back hides a small shortfall from the estimator | Frames held for too long count as broken |
| Nothing is known before the first probe, and TCP's slow start looks like a fall | It keeps one measure of the old governor's, the spread of packets that left together, for its pace and for 1.3 s of patience |

The last two were within the noise in cases broken. We kept them for the package's tests, of which they mended about a quarter.

## Where it stands

`survey`, seeds 101-160, with viewers on the shipped policy. Cases of 60 that break a promise, and good picture:

| | the uplink's own | `+bounds` | `+belief` |
|---|--:|--:|--:|
| `cameras/tight-uplink` | 0, 100% | 0, 100% | 0, 100% |
| `cameras/shaped-uplink` | 8, 99.78% | 1, 99.89% | 1, 99.99% |
| `cameras/cellular-uplink` | 2, 99.98% | 2, 99.54% | 2, 99.96% |
| `cameras/upload` | 15, 92.97% | 8, 96.03% | 10, 93.93% |
| `search/uplinks` | 5, 98.25% | 10, 95.73% | 12, 95.24% |
| `hard-uplinks.yaml`, seeds 1-4: violations | 1 | 118 | 1 |
| The four uplink regressions, seeds 1-4: violations | 0 | 25 | 12 |
| The package's own tests: cases that fail | 0 | 9 | 6 |

**It is not ready to be the default.** It is better on shapers and beside TCP, and worse on the search's odd uplinks. It fails pinned cases: policers at a layer's edge, ten frames a second, TCP's start,
and a link that keeps relapsing, where the selector's memory allows 12 changes and the test 10. `STEADYCAST_POLICY=+belief go test ./internal/upload ./lab/sim` lists them.
When it passes, `uplink.go`, `limit.go`, `rival.go`, `shortage.go`, `probe.go` and `pacer.go` can go, but for a few constants.

Only the pacer is shared with feeds. Repairs and parity are still written twice, since a feed has one stream and a publisher one for each layer, and cascades are not paced at all.
