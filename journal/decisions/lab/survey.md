# Choosing by populations

**The problem.** Designs were chosen by whether pinned seeds passed. But any change redraws a run's luck: the same code with other losses and frame sizes
changes its verdict in one case of fourteen (167 of 2,320, and 157 on other seeds). So a seed can refuse a better design and pass a worse one, and rules piled up, one for each seed that had failed.
`search` could measure many scenarios, but gave bare totals, on links that stop at 100 ms with only Reno and ideal encoders.

`steadycast survey` runs 58 kinds of case, each hard in one way, and compares two designs on the same ones. All figures here are the Go viewer's in `sim`.

## What a case may ask

The search draws every key freely, and [much of what it finds](../../bugs/lab/random-search.md#what-no-sender-can-do) no sender could mend. A kind's ranges are instead set so that the target layer's keyframe can arrive
within 400 ms: buffers beside TCP stop at 200 ms, and the farthest links are roomy. That is arithmetic, and no proof, since we have no ideal sender to run. We know of three exceptions, and keep them for their figures of picture:

- `links/antipodes`, and the far end of `links/far`: the round trips of a join take most of its 2 s, or more. Without `--max-asymmetry`, [the clock's margin](../ages/frame-age.md) also refuses frames that are on time.
- `cameras/chromium-still`: the encoder itself skips frames, at times for over 200 ms.
- The very bad links of `faults/bad-link` lose up to 20%, and may not get their second without a freeze after a failover.

**The first draft flattered us.** With four viewers on a link and mild ranges, 13% of cases broke, and none of the thin links, bad ways back or starved relays that we knew to fail when written by hand.
We doubled the viewers and moved the ranges toward what is only just feasible. Faults then still broke 1 case in 110, since every link was clean; with half the viewers on lossy cellular links it is one in ten.
We did not go on to dozens of viewers a link: nearly every case would break, under any design. The ranges were set on seeds 1 to 20, before any other design existed, and a test now pins them.

**A wrong start:** each scenario took its case's number as its seed. Eight kinds of fault then showed the same rate to within 20 kbps, because seed 7 drew the same links in all of them.
Their cases were not independent, and an interval over all kinds would have been too narrow. Each case now draws its own.

## The interval

Both designs run the same cases, so how hard a case is cancels out. Over 2,320 cases the difference in good picture is known to ±0.13 points when paired, and ±0.80 when not; in rate, to ±3 kbps and ±56.
It is cases that are resampled, since the viewers of one share a link and a camera.

To test the interval, `--against chance` compares a design with itself under other luck. Of 580 differences by kind, about 490 move at all, and 5% of those, or 25, should be marked.

| Marked better or worse | Seeds 1-40 | Seeds 41-80 |
|---|--:|--:|
| The bootstrap's percentiles (`9080167`) | 40 | not run |
| **Student's t, with the bootstrap's standard error** (`ee28ee0`) | 32 | 9 |
| The same, of the 50 totals | 11 | 1 |

Most cases do not differ at all, and a few differ greatly; percentiles of so few are too tight. We chose on the first column, so the second is the test. The worst 1% had 10 of the 41 marks, twice its share: trust its interval least.

On seeds 1 to 40, chance "broke" 100 cases and mended 67, and the total was marked, as happens one time in a hundred. We looked for a bias in how luck is redrawn and found none, and on the next seeds it was 83 to 74.
It is a fair warning: the measures move together, so five marks in one row are one piece of evidence.

A known answer too: against the build `89b2a63`, run by its own `sim` on 20 cases that it could read, every difference was exactly zero.

## The worst 1%

The mean of each run's own worst 1% would have been simple, but in a case of eight viewers that is the worst five, and nearly the mean. So a row's viewers are pooled. A report lists only each group's worst five, and the rest are taken
at their mean, which lets any build's `report.json` serve. The cost is that one hopeless kind pins its population's figure: `links` is at 0% because of its farthest viewers. Read it by kind.

## The gate

A limit at exactly today's figure would fail half of all harmless changes on each measure, and teach people to nudge constants. So `make survey-limits` runs against chance, and leaves three standard errors.
The limits are for whole populations, since ten cases of a kind say too little.

| Held to the limits, on seeds 1 to 10 | Limits exceeded, of 50 |
|---|--:|
| The same code with other luck, three times | 0, 0, 0 |
| Parity switched off | 20 |
| `plain-gcc` | 38 |
| `base-only` | 29 |

It is a net for broad losses. It would take some seven to thirteen more broken cases in a population to exceed that limit, so one kind can get much worse unseen: compare by kind before changing a design.
Rate and padding have limits too, within a percent or a few tenths of a point, so a deliberate trade of one for another needs an edit to the file, and its reason here.

## A shorter wait after a failover gains nothing

`faults` missed its limit of good picture, 99.492% for 99.5%. In its worst case, `faults/bad-link` 6, a viewer that loses 11.65% of its packets is a layer too low from 45.2 s to 63.1 s.
The relay's fault comes at 55.7 s, and the next relay then waits 3 s before it tries the failed layer. With 1.2 s instead, over seeds 1-20, good picture moved by +0.01 ±0.02 points in `faults/bad-link`
and +0.00 ±0.00 in `faults/brief`, so the wait stays. Not traced: at 54.5 s, before the fault, that viewer's capacity is read as 329 kbps on a link of 1,873, just after a burst of random loss.

## Two faults under the gate's `faults`

Its good picture was 0.99492, for a limit of 0.995. Two changes take it to 0.995003, so the next redraw may well fail it again.

- **On a link that loses 16% by chance, ordinary loss passed for overflow**, since chance was believed only up to 6%. A packet that follows a lull, with no queue, always finds room, so
  those now measure chance. On 100 fresh seeds of `faults/bad-link` 4, its lossy viewers' good picture goes from 96.5 to 97.2%, and the worst 1% from 91.8 to 95.5%. In the gate it gives 0.00006.
  It changes nothing where 12% is lost in fades, as in seed 6 (75.7% on 200 seeds). Nor did excusing those fades from `Choked` (75.8%), which was dropped.
- **A resumed keyframe waited whole for its padding's reports**, which cost every healthy link up to a round trip. Its first 35 kB now go at once: a fallen link drains that before the lease lapses.
  Frozen time goes from 0.469 to 0.462%. 25 kB was tried first: 0.466%, and one lossy viewer's luck made the mean worse. What 35 kB costs failovers at a fall was run only on the twenty pinned seeds, where none is late.
