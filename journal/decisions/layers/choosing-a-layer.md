# Choosing a layer on a link of one's own

**The problem.** GCC's target stays under 1.5 times what is sent, and layers are three or four times apart, so it cannot
climb. And a layer at 86 to 99% of a link raises no queue, so it cannot step down in time either. `plain-gcc` climbs on trial,
and [the table](../../../docs/reference/results.md) shows the flicker.

## The design

- **One question, asked with padding:** does the link carry this rate without a queue? [Probing](probing.md) has the method.
- **The hysteresis lies inside the 85% rule's own band.** A layer is required from 1.055 times the capacity at which it stops
  being forbidden. We climb 75% of the way up that band and leave at 45%. A link that loses packets has a wider band, and we
  use its upper part, which leaves room for repairs.
- **Every trial starts from the rate being sent**, never from what was proved last time. A proof can be stale, and a train at
  1.5 Mbps on a link that has quietly become 380 kbps is a freeze.
- **The brake goes by what arrived, never by silence**, so a relay that is slow to read reports demotes nobody. Silence only
  makes the feed hold its packets, where they can still be dropped.
- **Memory waits for quiet, not for time.** A failed layer is tried after 1.5, 6 and then 17 s without trouble. One that then
  holds for 18 s is forgiven.
- **Other traffic** has [its own page](other-traffic.md).

`steady-sweep` held on the first run of this. Everything else took the lessons below.

## What failed

Figures are good-picture time of the worst 1% of the group named, over 4 to 20 seeds of `steadycast sim FILE --seeds`.

| We thought | What happened | Now |
|---|---|---|
| Any queue above the least delay seen shows the link's rate | With 15 ms of jitter the mean is 35 ms above the least. `jittery` stepped down for nothing: 84% | Only a queue above the link's habit counts, and the shortfall must stand clear of the noise |
| A holding train should go at just the rate in question | A link with room to spare and one that barely fits both show a slope of zero, so noise failed both alike | It goes up to 2% faster, and allows as much |
| The brake should act when a frame is predicted late | TCP's slow start fills a queue for half a second. Nearly every `download` viewer stepped down: 79% | It waits 700 ms, unless the link has collapsed or the queue alone spends the deadline |
| A standing queue means TCP | So does one's own layer at 95%. A quiet fall to 3.9 Mbps stayed on the top layer for 43 s | An audit counts only if it began on an empty queue, and TCP is known by its rising |
| When the base layer fails once, stop the video | A 3G link does that all day. `evdo` was frozen 25% of the time, against 4% with `base-only` | Only after 3 s of failing |
| A step down is final | A radio falters for a moment. We changed layer 2.65 times a minute at 830 kbps | It is taken back if the queue drains fast before the keyframe comes: 2.15 at 841 kbps, with the base layer's breaks counted as trouble |
| After a collapse, any keyframe not yet late will do | One that had waited 250 ms arrived late, and the next was a second away. 21 of 60 `cliff` viewers missed their 2 s | A keyframe that has waited needs time to spare: none missed |
| A probe's loss shows a policer's rate at once | Four losses in 8 ms read 5.3 Mbps as 3.7 | It is called only when the error is small beside the margin |
| A repair that is too late means a broken picture | The second of a doubled repair is often late after the first has arrived | Only a report of loss gives up the picture |
| Keyframes should go as fast as may be | On a 40 ms queue they overflowed, and the layer flapped | In 100 ms, or at the link's rate if that is known |
| A policer's bucket lasts under a second | One that falls keeps its bucket. The viewer climbed and fell every 5 s | Once a policer is known, its bucket is waited for 2.5 s |
| Loss with no rise in delay is a policer | A queue of two packets drops the uneven train that looks for one, and held viewers on base for good: 41% | An even train checks, and such a link is then sent to evenly |
| A pace 5% over the link does no harm | CoDel dropped from each keyframe's small queue, too far away for a repair: up to 6.7% frozen | After one such drop, no faster than was proved |
| Each trial stands alone | A link just short of a layer is asked 20 times a run, and once says yes | A yes that contradicts the last no is needed twice |
| A flat slope means room | CoDel drops just enough to flatten it. After a fall, 7 viewers in 128 kept a forbidden layer | The queue that dropped packets would have made is added back |

## Cellular links

Good-picture time here is lost in one way. The link fades for half a second, which leaves the second's mean, and so the target, where
it was. We step down, and having failed often before, wait 17 s. These are the six traces of `field-vans.yaml`, seeds 1-6, as means over them:

| A layer's failures are forgotten | Worst five | Frozen | Changes a minute | kbps |
|---|--:|--:|--:|--:|
| One for each minute that it holds | 96.4% | 0.93% | 2.37 | 934 |
| All, once it has held 20 s | 97.2% | 0.96% | 2.82 | 998 |
| All, once it has held 10 s | 97.1% | 0.97% | 2.92 | 1,036 |
| **18 s; a retry that fails by far waits 12 s; no probes behind a standing queue; base paced freely** | 97.3% | 0.73% | 2.83 | 983 |

So the gain was paid for in changes, of which three a minute are allowed. On EV-DO we are still frozen 3.0% of the time against
`base-only`'s 2.3%. Switching our probes off there recovered 0.65 of a point, so most of that is their price.

## A collapse

When 6 Mbps becomes 450 kbps, every byte sent before the news arrives must drain through the slow link first, and each 100 ms
of delay in reacting costs 0.8 s. So the feed predicts the queue from the first delayed packet and the bytes still in flight,
and holds at 120 ms. With a keyframe in flight at the fall it takes nearly all of the 2 s that are allowed.

## The slowest climbs

Two of `harrowgate.yaml`'s 6,000 vans took over 30 s to reach the top layer, on links of 14 Mbps. To see more like them we ran 400 viewers on
5 to 15 Mbps, with 5 ms of jitter and 8 ms batches, and read the slowest of each seed. All had the same two pieces of bad luck.

- Their first scouts met a lump of jitter before the link's noise was known, and read it as a limit of about 700 kbps. So clear a no was
  not asked again for 8 s. One in a viewer's first 3 s is now asked again after 2 s, unless the link is as quiet as a wire.
- A bid then failed by one standard error, as one in six must. A viewer who had just proved its link was allowed three, but only if the error
  was over 0.015, and these were 0.012 to 0.014. The allowance now starts at 0.01.

Over seeds 1 to 16 the slowest climb of a seed fell from 16-30 s to 10-16 s. `crowds/floor.yaml` and `crowds/small.yaml` got no worse on seeds 1 to 8.

## A fall behind steady traffic

In RFC 8867's case 5.1, constant traffic leaves a top-layer viewer 1.4 Mbps. Pushing hard, the viewer is still served 2.9, so it steps down to the middle
layer. That all but fills what is left, the queue stays, and every frame is late. Over seeds 1 to 30 the picture took more than 2 s to return 19 times.

| | violations | |
|---|--:|---|
| a queue that has not begun to fall after a step down brings another | 9 | kept |
| and a picture that has broken ends the brake's patience | 8 | `field-vans` went from 98.83% to 98.65% on two seeds, and two other scenarios broke |
| or a base keyframe does not wait for that queue | 9 | nothing changed |

The cause is still there. Whether the file's own seed shows it turns on small differences of timing, and at present it does not.
