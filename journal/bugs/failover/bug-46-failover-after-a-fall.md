# Bug 46: a slow failover just after a fall in capacity

Found by the search in simulation and the audit of tests and documents.

**How it showed.** A link fell from 6 Mbps to 400 kbps a second before its relay was killed. On 12 seeds of 20, 36 of the 120 failovers took over 3 s.

**Cause.** The viewer handed on the old layer and capacity, though video had been coming too late to show. The new relay sent a megabit into 400 kbps.

**Fix.** If video goes on coming for 400 ms with none of it shown, the viewer's Proof is empty until a frame is. No failover of the 120 is late.

**What it cost.** A viewer who fails over in such a spell starts on the base layer and measures its link anew, even if the spell had another cause.

**Tests.** `regressions/failover-after-a-fall.yaml`, `TestNothingIsProvedOfALinkWhoseVideoKeepsComingTooLate`.

## A fall that comes with the kill (in part)

**How it showed.** Nothing has shown the fall, so the next relay starts on the top layer. In `failover-at-a-fall.yaml` it sent 140 KB before the reports told it, which 400 kbps takes 2.8 s to drain.

**Fix** (`feed/opening.go`). Once 50 KB are on their way, the frames of a resumed feed wait for the reports of its first four packets, for as long as they have the time and leave no gap of over 135 ms.
The viewer's Proof says its round trip for that. After one slow packet the feed waits for the next report, and for 3 s it then starts on no base keyframe that has waited too long to be sure of.

| Late failovers | before | frames wait | and no doubtful keyframe |
|---|--:|--:|--:|
| Seeds 1-20, of 120 | 117 | 13 to 17 | 7, on 5 seeds |
| Seeds 21-60, of 240 | 236 | | 27, on 19 seeds |
| A pause for the kill, of 120 | 116 | | 9 |

**What it cost.** A failover's second frame comes up to 100 ms later. On tight, jittery and lossy links through three faults, 20 seeds, no promise broke, and 1.96% of the time was frozen, for 1.92%.

**Test.** `TestMostViewersFailOverInTimeThoughTheLinkFallsAsTheRelayDies`.

**Two more causes,** found by tracing the rest in simulation.

- From a round trip of 100 ms, the feed began with a keyframe that it had just missed, and the frames behind that had no time to wait. It now takes one only if its age and two round trips come to under 300 ms, and otherwise asks for another.
  `TestAResumedFeedTakesAKeyframeThatItJustMissedOnlyIfTheNextFramesCanWait` fails without that.
- A viewer had planned to check its top layer in a ramp that began just before the fall showed. Seconds later it padded at that layer's rate, ten times the link's, and froze again. Any fall could do that.
  A lone viewer now leaves out padding that would begin at over twice both its layer and its link (`share/single.go`). `TestALoneViewerDoesNotPadForALayerThatItsLinkHasSinceFallenUnder` fails without that.

| Late failovers | before these | a fresh keyframe | and no such padding |
|---|--:|--:|--:|
| Seeds 1-20, of 120 | 7 | 0 | |
| Seeds 21-60, of 240 | 27 | 12 | 7 |
| Seeds 61-90, not tuned on, of 180 | 15 | | 5 |

**What they cost.** A far viewer who fails over just after a nearer one waits for the next keyframe, and all on that layer are sent it. With no fall, the median failover stayed at 578 ms, and a seed's slowest went from 607 to 670 ms in the mean.

**What is left.** The six that we traced were at a round trip of over 100 ms, and late by under 0.1 s. Four had waited for the fresh keyframe. For four the base layer began behind what was left of the queue, and its first keyframes were late.
`failover-at-a-fall` is still expected to fail, and has one of those seeds as its own. Seed 1, which it had before, and seeds 2 to 20 must hold (`TestAFailoverAtAFallIsInTimeOnTheSeedsThatWereMended`). To try the link before any video would slow every failover, and was not tried.

**A keyframe that overtook the padding's reports.** On seed 20 the relay had tried the link with padding, but the keyframe came before the reports did, and left whole: 1.2 s of queue, and a picture after 3.24 s.
After such padding a keyframe now waits for them too, for as long as it has the time. Holding only its first packet changed no run. On seeds 1 to 140, late failovers went from 17 on 15 seeds to 10 on 9 of those.
With no fall, the table of 30 seeds stayed the same. But a far viewer's keyframe spent its time and still left before the reports: `far-failover` went from 12 late failovers to 18, on 16 seeds.
So it waits only if they can come in time, which gives the 12 again, and keeps the 10. It does move ordinary failovers: the survey's `faults` broke in 8 cases of 140, from 6, which was not traced.

## Slow to its layer after a dip

**How it showed.** In `failover-after-a-dip.yaml` a viewer was still on the base layer 10 s after its relay was cut off for half a second: 46 of 120, on all of 20 seeds.

**Cause.** They had not moved. A dip counts as two failures of the layer, which call for 12 s of quiet, and the cut began that afresh. One who moves has only 3 s left to wait, but a relay cannot tell a short cut from an outage of the link.

**Fix.** The viewer can, since its standby went on answering. If its relay then says that the next layer keeps failing, it sends a Proof with `excused`, and waits as if it had moved. None of 300 is late, on 50 seeds, and none with a pause for the cut.

**What it cost.** A layer that really fails is tried once more, up to 14 s sooner, after each such fault.

**Test.** `regressions/failover-after-a-dip.yaml`, on 21 seeds.

**What is left.** After a cut of 300 ms, 7 of 60 are still late, for 27: the standby has not always had time to show it. If it is the camera that the relay loses for a moment, its Pongs go on, and 22 of 60 are, for 28:
`camera-cut-after-a-dip` is expected to fail. With WebSockets nothing changed: of 60, 3 have no lasting picture in time and 5 are slow to their layer.
