# Three searches that kept a viewer a layer low (partly open)

Quicker joins redrew every run, and three pinned ones then kept a viewer too low. Each was an older fault of the prober, found by listing that viewer's clusters.
The mendings are narrow: together they change the report of one of 151 scenarios.

| What happened | Mending | On other seeds, before and after |
|---|---|---|
| On a relay that stalls for 60 ms in 300, a long cluster leaves a fifth too slowly to rule out a bucket. The next should make up for that. But after a rest the search starts small, and a cluster that fitted between two stalls wiped the shortfall out | Such a cluster leaves it alone | Of 60 runs, 4 and 2 broke `right_layer`. One had been stuck to the end; the two that are left are under 2 s late |
| A close call was stopped by a reading under its edge, which its last packets then took back. It still counted as a no, for 14 s | It counts as not made | None of 60 either way, so only its own seed shows it |
| Behind a queue of 20 ms with jitter, each cluster that was fast enough to find a bucket overflowed before it had measured the link | After two that show no bucket, none is looked for within the rough reading | Of 480 viewers, 18 and 18 broke `right_layer`. The slowest climb was shorter in four runs of eight, and longer in one |

A fourth, in bad spell 1470, was the feed's. Both layers made a large keyframe every second, the wanted one's 110 ms behind the other's on the link, so each was too old in its turn and the ration allowed no other.
The viewer stayed on the base layer for good. After four such keyframes the next now jumps its turn, at the cost of one gap.

So the third is mostly still open. In the worst case that we listed, the clusters ended on their losses before the limit's kind had been judged at all, and so never counted as the first of the two.
