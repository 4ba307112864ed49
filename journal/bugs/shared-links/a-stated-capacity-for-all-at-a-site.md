# A stated capacity did not hold for all of a site's viewers

Found by a tester. An operator states 24 Mbps of a 60 Mbps link, to keep the rest free, so video may take 20.4.

| 12 viewers, the most video in any second, on seeds 1 to 10 | before | after |
|---|--:|--:|
| four watch a camera that has one layer | 26.8 Mbps | 17.6 |
| a download shares the link | 42 | 16.7 |
| 3, 6 or 8 have slow links of their own | 35.1, 28.2, 23.6 | 19 |

**Cause.** The capacity was shared out among the pool alone: those who have a choice of layer, and read ramps as most do.
Anybody else was neither counted against it nor held to it. A download takes everybody out of the pool, and many slow links take out the fast ones.

**The fix** (`share/ration.go`). A tally has `claims`, which count the rest. The pool shares what they leave.
One who is outside it climbs no higher than an equal part, with what slow links leave. If it has more already, it keeps that until others need the room, and then they take turns.
Without NATS what slow links leave is not handed out. Without a stated capacity nothing has changed.

**Cost.** No leftovers go to those outside the pool, so a site may use less than it could: 14.4 Mbps in many of those runs. Beside a download the middle layer is slow to be won, as it always was.
On `search --crowds --told capacity --seeds 1-40 --survey`, where the capacity is the link's, good picture stayed at 95.1% and padding at 2.8%, and 924 kbps became 922.
Ten cases broke, and not nine: in the new one four viewers behind an inner queue climbed in one second, by their own readings.

An older relay sends no claims, so its viewers are counted as before. A silent relay's claims stand for up to 5 minutes, [as its part of the pool does](a-crowd-beside-a-relay-that-is-unheard.md), or until the site has as many viewers again.
So newcomers in that time can be taken for its viewers, and the capacity be exceeded by what they take.

**Tests.** `TestAStatedCapacityHoldsForAllOfASitesViewers`, which held on seeds 1 to 20 and runs four, and `share/ration_test.go`.
