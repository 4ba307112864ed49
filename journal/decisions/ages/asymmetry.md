# Far viewers: crediting the way back

**The problem.** A frame's age is [an upper bound](frame-age.md) that counts a Ping's whole way back, since one-way delay cannot be measured.
At a round trip of 400 ms that is 200 ms too much. Such a viewer had no picture, though frames arrived about 260 ms old, and asked the camera for
a keyframe every second. At 250 to 300 ms it had a picture, but no time for the top layer's keyframes.

All figures are the Go viewer's, with the ideal encoder, in `sim`, unless they say otherwise.

## What is assumed, and what it costs if it is false

By default, nothing. `--max-asymmetry N` is the operator's word that, with empty queues, no path takes over N times as long toward the
viewer as back. The way back is then at least 1/(1+N) of the least round trip, and that much is credited.

| If this is false | a frame shown as live can be late by | for example |
|---|---|---|
| The path is within N | the credit, less the true way back | N = 2 on a satellite downlink with a land line back, 280 + 20 ms: 80 ms |
| The least round trip holds no queue | the same | 300 ms of bufferbloat on a path of 20 + 20 ms: 93 ms |
| The route is the one that was tested | the same | 150 + 150 ms becomes 10 + 10 with a queue that hides it: 90 ms |

The error is never more than 1/(1+N) of the round trip. The first row is the operator's to answer for. The other two are ours.

Only the viewer's own hop is credited. The camera's hop and a cascade's still count in full, so a camera that is far from its relay gains nothing yet.

## Showing that no queue stands

Two scenarios attack this, in `lab/sim/testdata`, and a third does over TCP. Their cameras are 1 ms from the relay and start out 10 to 260 ms late, so any wrong credit makes
some frame late. `standing-queues` has 60 viewers who join behind queues that Reno, CUBIC, BBR or a flood have kept up for 25 s. `lopsided-paths` has paths at exactly
the stated limit, routes that change, a cascade, and five faults. Late frames on seeds 101 to 120, with `--max-asymmetry 2`:

| | `standing-queues` | `lopsided-paths` |
|---|--:|--:|
| A third of the least round trip, at once | 216,590 | 10,202 |
| After a burst has been seen to drain (`33bc1e1` is its first form) | 38,958 | 789 |
| And a rate has been held for a round trip with no rise (`3eddf0d`) | 772 | 0 |
| The same, but blind to a round trip that shortens | 772 | 26,289 |
| **And a hold that overflows or is close proves nothing** (seeds 301 to 600; 101 to 160) | **0** | **0** |

- **A burst** is the plainest evidence. A link with room works it off at once. On a full one the delay stays up until TCP has given way, a round trip later, or the burst
  is lost. Bursts grow until they raise 8 ms plus four deviations of jitter, so the test is the same at 500 kbps and at 50 Mbps.
- **It sees only the narrowest link.** Behind Wi-Fi, a burst drained from the Wi-Fi and left 2 ms in the full 100 Mbps link ahead of it. A held rate adds
  a round trip's worth of bytes without any queue of its own, and shows a link up to about thirty times as fast as the narrowest.
- **A test that is repeated passes in the end.** After the hold was added, 15 of 12,000 viewers still earned a false proof. In 14 the hold had overflowed the full queue, and been
  halved for the next try, which was meant for policers. Now only a link that never queued gets a slower hold, each hold that raised a queue must be outweighed by
  one more that does not, and a close call is run again. Of the next 18,000 viewers one earned a proof, and was shown no late frame.
- **Markers 6 ms apart kept step with batches 6 ms apart**, which rounded a rise of 5 ms to exactly 0. Their gaps now vary.
- **Over TCP the test lies.** TCP's window spreads a burst out and mends its losses, so a full link passed for a narrow one with room: an outside check got 1,084 late frames that way. It is [now watched for that](#over-tcp).
- **A proof is about one route.** Each Ping's way back is compared with the proof's. What it has shortened by comes off the credit at once, and by more than the jitter, the proof is void.

**What is left.** A queue on a link so fast that nothing we send moves it, over 200 Mbps or thirty times the viewer's own, and that never moves by itself,
cannot be told from distance by any sender. An outside check built one: 420 ms held level by constant traffic on 400 Mbps, ahead of links of 1 to 5 Mbps. With the setting, 975 frames
were delivered 480 to 505 ms old; with TCP on 100 to 300 Mbps, none were. `docs/deployment.md` counts such a queue as part of the path. Some honest paths never pass: a policer with a bucket under 20 kB, a link half
taken by constant traffic, and some with 10 ms of jitter. They fare as without the setting.

We weighed taking the evidence from the layer's own probes, which costs no padding. They stop at the rate that a layer needs, so they say nothing of a 100 Mbps queue, and a viewer
with no picture runs none. The test costs 0.1 to 0.7 MB once, only where frames have under 250 ms to cross the link, and about five round trips.

## Over TCP

At first nothing was credited there, so a WebSocket at a round trip of 300 ms stayed a layer low, and at 400 ms had no picture. The kernel's least round trip is no way out, since it holds a standing queue as ours does.
But the kernel can say whether TCP has had any part in what the test saw. While a test runs the feed asks every 2 ms:

- **Has anything waited** in the socket, or over 3 ms in our own queue? The test starts again, for up to 4 s. Its markers have been opening the window meanwhile, which Linux counts in segments.
- **Was anything sent again?** The test has failed.
- **Does the connection end short of the viewer**, by over 20 ms of round trip? Then a proxy has a window that we cannot see, and there is no test. Nor is more ever credited than the connection's own round trip earns.

With `--max-asymmetry 2`. The attacks are `standing-queues-by-tcp.yaml`, and `standing-queues.yaml` with every viewer on a WebSocket. Good picture is of four viewers on clean 5 Mbps links for 120 s, seeds 1 to 4.

| | late frames in the attacks | good at 250 ms | at 300 ms | at 400 ms (frozen) |
|---|--:|--:|--:|--:|
| no credit | not run | 66.9% | 23.8% | 0% (100) |
| the test, unwatched | 92,392 on seeds 101 to 140 | 99.98% | 99.2% | 21.8% (2.3) |
| **watched** | 0 on seeds 101 to 200 | 99.87% | 99.6% | 21.3% (2.9) |
| the same on Linux's own TCP, one run | 0 shown; the oldest was 384 ms | 99.93% | 100% | 20.0% (4.1) |

`lopsided-paths` by WebSocket had no late frame either, on seeds 101 to 130. In the run on the kernel, five frames left the relay 400 to 430 ms old and were not shown; so did five without the credit.

At 400 ms the picture comes after 5 s and then holds, but mostly on the base layer: probes meet the window, and are short of time. A link that loses packets seldom passes a test. `drill` is a proxy, so only `scripts/kernel-drill` shows any of this.
We have not tried a browser, nor a host that paces with `fq`. We expect that to keep packets waiting, and so to earn no credit.

## Whose credit it is

The relay has both directions' times, so it runs the test and names a credit in each Pong. The viewer keeps the result as a bound on the camera's clock, which is a
fact about two clocks and so stays true on any relay. It tells each relay how much it holds. In a drill at 380 ms of round trip, four viewers were back 1.8 s after their relay was killed, before any new test.

## When there is no time

- **A layer needs time for its keyframes.** The relay measures how old each layer's frames and keyframes are on arrival. A layer is tried only if its keyframe can cross the link in what is left, after both links' jitter.
  An allowance of 8 ms and four deviations of the viewer's link alone kept more viewers of `long-lossy` low (99.41% good, against 99.68% before and 99.55% now); two deviations doubled `ocean`'s freezes.
- **If not even the base layer has time, the video stops**, after one break, or three where the sum leaves under 25 ms. The viewer is told which takes more, the source or the distance. It starts again by the sum alone, so nothing flashes.
- **A wrong guess: that the credit was all that far viewers lacked.** With it `antipodes` was 55% good. A probe paces video at its own low rate, which made each frame late, which ended the probe. A frame that is
  short of time now goes ahead of its turn: 98%. Not on a shared link, where that broke `rfc8867/5.5` more often (48 freezes in 20 seeds, against 35).
- Two pinned scenarios then broke by luck, and each showed an old fault. A probe's queue could meet a periodic keyframe that had no slack (`ten-frames-a-second`, 40 seeds: frozen 0.087%, now 0.012%). And noisy scouts could lead to a long train 40% over a known limit. A second scout must now agree,
  and on a long path the first such train is as short as the old limit can bear. Each rule alone let one of two pinned seeds break, `long-lossy`'s or `crowds/small`'s. Over 40 other seeds of `long-lossy`
  we could not tell them apart, so that both are kept says little.
- **A viewer short of time could never climb on a link that had grown**, or had once been read too low: the probe was charged at the old limit, seemed to make frames late, and was cut. Over 24 seeds that we had not worked on,
  mending that took the worst 1% of `far-and-late` from 63.7% to 84.2%.

## `far-and-late.yaml`, seeds 1 to 10

Good picture, and in brackets the share frozen. No frame was late in any run. The last three columns are of `31f730c`, at which the three attacks also showed no late frame on seeds 1001 to 1100.

| | `89b2a63` | without the setting | `--max-asymmetry 2` | its worst seed |
|---|--:|--:|--:|--:|
| `continent` | 99.28% (0.00) | 100% (0.00) | 100% (0.00) | 99.98% |
| `continent-lossy` | 99.80% (0.18) | 99.82% (0.16) | 99.92% (0.07) | 99.87% |
| `ocean` | 51.8% (1.35) | 71.1% (0.40) | 99.92% (0.05) | 99.65% |
| `antipodes` | 0% (100) | 0% (100) | 97.96% (2.04) | 97.51% |
| `late-camera` | 98.5% (0.07) | 97.9% (0.00) | 100% (0.00) | 99.99% |
| `late-camera-thin` | 95.5% (0.16) | 94.6% (0.11) | 99.98% (0.02) | 99.93% |

Without the setting, late cameras' viewers score up to a point less than before: a few are now held on a lower layer whose picture does not freeze. Where a keyframe is on time only to within a few
milliseconds, as for much of `ocean`, it is still sometimes late. The worst case found is a clean 10 Mbps link at 280 ms with no setting, in its first 40 s: the viewer now reaches
the middle layer and is frozen 8% of the time, where it used to stay on the base layer (1.3% in one run). The freezes come while it is probed for a top layer that it has no time for. Neither giving a train only half
of a frame's time, nor asking 10 ms more of a keyframe, cured them, and each left another viewer stuck low. What `antipodes` loses is its join, of 5 to 7 s and once 15: handshakes, and then the test.

## Under the policy of `internal/bwe`

With `--max-asymmetry 2`, seeds 1 to 8 of `far-and-late.yaml` have a worst 1% of 98.0%, where we wanted 99%. Every group but `antipodes` is at least 99.9% good. What `antipodes` loses is still its join, which now takes 5 to 6 s.
To reach 99% it would have to take 4 s. At a round trip of 390 ms the handshakes take 2.1 s, the first report 0.4, each of two or three bursts 0.4, the last one's draining 0.2, the hold and its report 0.8, and the credit and a keyframe about 0.5.
With no wait for the first report and a single burst, that is still 4 s. Only a weaker test would do better, and we did not weaken it.

That same wait is why the picture at 400 ms was called jerky. Smoothness counts each gap by its square, so one of 3 s outweighs 150 s of even frames: `field.yaml`'s viewers there score 33%, and are not frozen once they have a picture.
