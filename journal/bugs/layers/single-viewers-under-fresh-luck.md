# Single viewers' bugs that fresh luck uncovers

Each of these turned a pinned test red on some salts, or left a viewer stuck after a fresh bad spell.

## Near an edge

`near-an-edge` broke on about one seed in 130, so its test of 200 was red on most salts. We expected a flaw in the probes. In five of six traces the viewer was held by a suspicion of neighbours, for 10 to 19 s, often just after it had proved the layer.
Its link seemed to have "grown" past the least of many rough upper bounds. And its probes' budget had gone on an edge that was too high, since a layer's first seconds overstate its rate.

| Of 4,800 first climbs | Over 12 s | Over 18 s | Over 24 s | Runs broken, of 400 |
|---|--:|--:|--:|--:|
| Before | 140 | 28 | 5 | 3 |
| **Rough bounds raise no suspicion** | 85 | 19 | 3 | 1 |
| That, and long clusters from 90% of the edge, for 96% | 84 | 16 | 1 | 1 |
| Those, and **a newcomer asks again after 4 s** | 80 | 7 | 1 | 1 |
| No suspicion of that kind at all | 33 | 10 | 1 | 2 |

The long clusters cost a wireless link at an edge a fifth of its rate, and were dropped. Crowds with no common address need the suspicion.

## After a dip

`base-for-ever-after-a-dip` broke on 6 draws of 30. A queue of three packets passes for an ordinary one while its link is slow, and the first keyframe after the recovery overflowed it.
With **the even pace remembered for two minutes** it was 7 of 104, each late by under a second. Those searches had run out of time just after proving the middle layer.
With **a proof that restarts the search's clock** it is 0 of 61 fresh draws. Draw 102 still breaks: a policer's fall is followed down in two steps, which takes 2.3 s.

## A fall at a failover

The top layer's keyframe holds a link of 400 kbps for 1.25 s. The failures were viewers whose keyframe came second, 0.37 s late. All our attempts to hasten the recovery were worse than none.
The queue's growth passes for noise, which by chance makes the feed lenient, and each keyframe that is wasted costs a place in the camera's ration.

| | Runs broken |
|---|--:|
| Before | 9 of 120 |
| Do not count a deep queue as noise | 24 of 80 |
| Let a stale reading of the queue drain by a model | 8 of 80 |
| Ask for no keyframe until the first one has drained | 31 of 120 |
| Believe the viewer's round trip, and start only on a keyframe that is sure | 18 of 120 |
| **Five packets of padding while the first keyframe is slow to come** | 5 of 120 |
| That, and [the keyframe waits for their report](keyframe-waits-for-the-probe.diff) | 3 of 120 |
| That, with the padding sent at once | 2 of 120 |

The last two delay ordinary failovers, and the first of them took the survey's `faults` past its limit. So the test of twenty seeds still passes by luck.

## A new address

A move costs a report's wait, four one-way trips and a keyframe. At 52 ms one way on 2 Mbps that is 365 ms, and the freeze is 210 to 230. We found no waste in it.
A lower layer's keyframe would save 50 ms, at two changes of layer for each move. A report as soon as a frame stalls might save 25 ms. Neither was tried.

Two moves in a row did waste time. A viewer that had answered the challenge was silent until video came. It now checks again, and the 22nd schedule's freeze is over 400 ms on 1 draw of 12, from 7.

## Stuck after a bad spell

Of spells 50001 to 52000, five were stuck: three on WebSockets, one in a crowd, and 50285. There keyframes 1.1 s apart cut short each search of a policer that had risen.
In 50875 a far viewer was dark for minutes behind a limit that was read low, since only a near viewer could refute one, and only if it had never lost a packet. Neither is stuck now, though on two other salts 50285 took 49 s and 125 s.

Of spells 60001 to 62000 one is stuck, and 42 are late. In 60176 a layer takes 86% of a link behind a shaper, and is kept.

## Far viewers behind a standing queue

While a layer is withheld for the test of the return path, the link is not probed, and so is paced slowly.

| | Good picture in `standing-queues` | Cost |
|---|--:|---|
| Before | 35.9% | |
| Withhold nothing | 37.4% | The bug that the rule mended |
| Always go on probing | 37.2% | That bug, on 2 seeds of 84 |
| Probe once a test has failed | 36.6% | `far-and-jittery` is frozen 1.75%, from 1.51% |
| **That, but not through jitter** | 36.3% | None seen |

The third also uncovered a viewer who took again a layer that had just broken while its credit waned. Such a layer is now withheld.

## The survey's `links`

It had seemed worse: 14.7% of cases broken, from 12.6%. On seeds 1 to 30 it is 13.3% against 12.6%, give or take 1.5. The three kinds that looked worst, on seeds 31 to 130, give 7.3% and 7.3%.
Only `steps` may be truly worse, with 9 of 130 against 3. Those that we traced are CoDel links that fall just under their layer, where the delay grows at the relay.
[Shedding the layer then](shed-when-codel-drops.diff) mended 2 of 6, but shed it at the start of a download too, which cost those cases up to 40% of their rate. It was not kept.

## Stalls

`stalls-of-every-kind` exceeds its rows on 5 draws of 20. In the four that we traced the viewer refused a frame that the relay took to have time to spare, or the ration delayed the keyframe. That is open.

## What two fresh salts still turn red

Of the tests above, salt 301 breaks `near-an-edge` on one seed of 200, `failover-at-a-fall`, the random faults (a new address), and spell 50285.
Salt 302 breaks one draw of five after the dip, by 0.7 s, and spells 1470 and 50285.
