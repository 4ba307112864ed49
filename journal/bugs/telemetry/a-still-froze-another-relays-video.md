# A still froze video that another relay sent on its link

**Found by** an independent test of the clients, and [left open](../edges/a-still-froze-an-edge.md).

**Cause.** A still was paced by the reports on its relay's own video. A relay that sent none to that region or edge wrote it all at once.

**Fix.** Such a relay times the acknowledgements of the still's own connection, as LEDBAT does. It gives way while the oldest is 45 ms overdue, and otherwise has the same pacer as before.
The kernel's smoothed round trip would not do: at a trickle it takes many seconds to come down.

A queue may be a download's, and never go. So the still always takes 100 kbps, or what brings it in 90 s.

Three stills of 600 kB on real processes, between regions 80 ms apart, on 1 Mbps that carried another relay's video:

| | Freezes | Each still took |
|---|---|--:|
| Before | 7.3, 8.2 and 7.9 s | 10 s |
| After | none | 13 s |

On 3 Mbps, 160 ms apart and with 30 ms of jitter, they took 5 s each, and there was one freeze of 0.28 s.

**Tests.** `TestAStillIsPacedOnAnEdgesLinkThoughItsRelaySendsNoVideoThere`, `TestATransferWithNoReportsKeepsTheQueueShortAndTakesMuchOfTheRest` and `TestATransferWithNoReportsKeepsItsFloorBesideADownload`.

**Cost.** On an idle, wide link a still starts from 100 kbps too: 500 kB takes 3 s.

**What is left.** A proxy that ends TCP in front of the relay acknowledges for the far end. The still then starts slowly, but sees no queue. `TestATransferWithNoReportsKeepsTheQueueShortBehindAProxy` is expected to fail.
