# GCC: where it departs from the draft, and which filter

**The problem.** draft-ietf-rmcat-gcc-02 steers an encoder that can send at any rate. A relay has three rates, three or four
times apart, and the lowest makes only two packets a frame. Several of the draft's rules do nothing, or harm, at those rates.

## Departures

| § | The draft | `internal/bwe/gcc` | Why |
|---|---|---|---|
| 4 | Paces at the target | The feed paces at the measured capacity | A layer's rate is fixed. Pacing slower would only spend the deadline |
| 5.1 | Takes every packet | The selector withholds probes, and what left while the relay was held up | A probe overuses on purpose, and a stall is not the link's doing |
| 5.2 | A flush after an outage joins one group, for as long as it lasts | For 100 ms at most | A draining queue would extend the group for ever |
| 5.3 | A Kalman filter, though it allows any | A least-squares line with a memory of 200 ms | See below |
| 5.4 | Compares the delay gained by one group with the threshold | The delay that would be gained in 240 ms | With 5 ms groups even the 6 ms floor would take 120% overload. This way 12.5 ms means 5%, on every layer |
| 5.4 | No overuse while the trend falls | A falling trend starts none, but does not end one | Over the threshold the queue is still growing |
| 5.4 | The threshold's step grows with the time between groups | It stops at its goal | After 100 ms the step would overshoot |
| 5.5 | The received rate is payload, over a window of 0.5 to 1 s | IP bytes, fading over 400 ms | It is compared with links, which carry headers too |
| 5.5 | The rate is always under 1.5 times that | It does not *grow* past that | A low layer would wipe out a measured capacity |
| 5.5 | Overuse sets 85% of the received rate | It never raises the rate by that | While a queue empties, packets arrive faster than they were sent |
| 5.5 | Grows by 1.08 to the power of the time | By a straight line | They differ by under 0.1% |
| 6 | Steps on every report | After 200 ms and 20 packets | One loss in a report of the base layer would read as 40% |
| 6 | The loss-based rate grows by itself | It stays under the delay-based one | Or it would have far to fall before it counted |
| | No floor, and no other source | Both rates stay over 30 kbps, and a probe's result resets them | Growth by a share cannot start from nothing, or cross a gap between layers |

The largest departure is outside the package: the target never lifts a layer. [Probes](probing.md) do.

## Kalman against trendline

Both feed the same detector. One layer fills a link to 80%, paced as a feed would, and then the link falls. Each row is 40 seeds
of `go test ./lab/baseline -run Filters -v -seeds 40`. The links with jitter also deliver in batches, of 8 and 10 ms. Delays are
medians, from the fall to the arrival that shows it, and both filters found every fall within 5 s.

| layer | jitter | 10% overload: Kalman | trendline | 50%: Kalman | trendline | false alarms a minute: Kalman | trendline |
|---|---|---|---|---|---|---|---|
| base | 0 | 1190 ms | 230 ms | 430 ms | 160 ms | 0 | 0 |
| base | 5 ms | 1820 ms | 230 ms | 620 ms | 160 ms | 0 | 0.1 |
| base | 15 ms | 2560 ms | 250 ms | 910 ms | 160 ms | 0 | 8.7 |
| top | 0 | 120 ms | 210 ms | 40 ms | 120 ms | 6.0 | 0 |
| top | 5 ms | 490 ms | 220 ms | 170 ms | 120 ms | 0 | 0 |
| top | 15 ms | 820 ms | 220 ms | 310 ms | 120 ms | 0 | 13.6 |

Kalman's gain is counted in groups and shrinks with noise, so its delay spans a factor of twenty. The trendline's is the same
everywhere, and it pays in false alarms under heavy jitter.

In `sim` the choice hardly shows. These are seeds 1 and 2 at 80ba0d5, with the filter swapped in `selector.New`, on copies of the
scenarios whose groups were cut to 21 to 27 viewers in all:

| | good picture: Kalman | trendline | changes a minute: Kalman | trendline | violations: Kalman | trendline |
|---|---|---|---|---|---|---|
| `steady-sweep` | 100% | 100% | 0.13 | 0.13 | 0 | 0 |
| `noisy-links` | 97.1% | 96.9% | 0.26 | 0.27 | 0 | 1 |
| `changing-links` | 99.98% | 99.98% | 0.45 | 0.45 | 0 | 0 |

**The trendline stays, narrowly.** In the selector an alarm only brings an audit forward, or seconds a brake that has seen the queue
for itself. So a false one costs some padding, and a late one costs picture. Kalman was last in `internal/bwe/gcc` at 37b7bed, and
d4e7adb moved it to `lab/baseline`. There it is the better of the two, since `plain-gcc` believes every alarm: 82.5% good picture
against 68.5% with the trendline.

One mistake: the trendline waited for its weights to add up to three. At ten groups a second or fewer they never do, so a slow
camera's base layer had no detector at all. It now counts groups.

## A fair `plain-gcc`

It steps down when the target has been too low for one time, and tries the next layer when all has been well for another. On the
same cut of `steady-sweep` (24 viewers), seed 1, with `sim --policy plain-gcc`. Each cell is good picture, mean / worst five, then
changes a minute:

| down after | up after 5 s | 10 s | 30 s | 90 s |
|---|---|---|---|---|
| 0 | 78 / 22%, 15.3 | 77 / 16%, 8.2 | 75 / 9%, 3.1 | 74 / 9%, 1.0 |
| 100 ms | 73 / 13%, 14.6 | 77 / 13%, 8.2 | 72 / 9%, 3.1 | 72 / 9%, 1.0 |
| 500 ms | 77 / 35%, 13.3 | 76 / 16%, 8.2 | 71 / 10%, 3.0 | 73 / 9%, 1.0 |
| 2 s | 70 / 35%, 11.2 | 75 / 32%, 8.2 | 78 / 16%, 3.3 | 78 / 10%, 1.2 |

The likeliest pairs then ran on seeds 2 to 4:

| down, up | good picture | worst five | frozen | changes a minute |
|---|---|---|---|---|
| 0, 5 s | 82.2% | 35.9% | 1.7% | 14.7 |
| 500 ms, 2.5 s | 71.4% | 34.0% | 6.2% | 15.8 |
| **500 ms, 5 s** | 82.5% | 46.4% | 2.1% | 13.0 |
| 500 ms, 10 s | 78.2% | 21.3% | 1.2% | 7.8 |
| 2 s, 10 s | 78.9% | 40.0% | 2.6% | 9.1 |
| 2 s, 30 s | 77.1% | 19.6% | 1.2% | 3.8 |

It is tuned for the number that we judge ourselves by, the worst viewers' good picture. It can flicker and freeze less, with a
longer wait, but then sits on too low a layer. No pair does both.

The first sweep was unfair, and its own figures said so: 9 changes a minute with a wait of 90 s. When a stalled feed restarted on a
lower layer, `plain-gcc` took that for a climb still in progress, and kept resetting its estimate. With that fixed (9cea261), its
frozen share at 500 ms and 10 s fell from 13.1% to 1.2%.
