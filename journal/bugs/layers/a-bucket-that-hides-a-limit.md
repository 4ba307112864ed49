# Over UDP a bucket still hid a limit, in two ways

Found by a developer, with the generated bad spells.

[Generated bad spells](../../decisions/lab/recovery.md) found both. The picture was whole, but took over 85% of the link for good.

**Jitter hid a small bucket** (case 185). A cluster far over a policer of 357 kbps gave a rough reading, and through 6 ms of jitter its bucket was not seen. The reading counted as searched at face value, so the bucket's bytes proved 443 kbps.
Through jitter, a rough reading now counts as searched only up to its lower bound. `TestABucketThatJitterHidesProvesNoLayer` fails on 5 of 10 seeds without that, and on none with it.

At first that held at any rate, and kept viewers behind a short queue low: each search overflowed it, read it roughly, and called for the next.
At 4.6 Mbps, with 6 ms of jitter and a queue of 8 ms, a viewer was a layer low for 33% of the time, where it had been for 3% (17 seeds). The rule now holds only under 960 kbps, and that is 3% again.
`TestAShortQueueWithJitterIsNotSearchedForABucketAgainAndAgain` fails without the bound.

**A fast policer fell, and kept its bucket** (case 11987). The search allowed for the bucket of the most that had been proved, but probes stop at the top layer's edge. After a fall it now allows for twice that, as it does for a policer that is known.
`TestAPolicerThatFellMayHaveKeptMoreBucketThanWasProved` fails without it.

**The cost.** Longer searches on a link that drops bursts, if it is thin and jitters, or has fallen.

**A fall so deep that almost nothing arrived** looked like an outage, and what was searched before it stood. But an outage is one run of losses, and a full queue delays what it lets by.
Several runs, with a few undelayed packets between them, now call for a new search, through the old bucket (`capacity/trickle.go`). That costs one longer search after such a fall.
`TestAFastPolicerThatFellIsSearchedThroughItsOldBucket` fails on 13 of 20 seeds without that, and on none with it.

**A policer that falls to just over the layer's rate** drops nothing, so nothing called for a search: the common ramp vouched for the layer, though it empties no bucket.
Behind a policer that has been found, it no longer does over UDP, and the layer's edge is probed whenever its proof lapses. All of ten seeds stayed too high, and now none does: `TestAPolicerThatFallsWithoutDroppingAnythingIsFound`.
On the top layer behind such a policer, padding is then 9.6% of the video, where it was 1.8%.

**What is left (open).** That does not cover TCP, nor a policer that was too fast to be found before it fell. To search every link for a bucket each 12 s took a clean link's padding from 1.9% to 9.9%, and each minute to 2.8%, which is too seldom for the promise.
Neither was kept, since the layer does get through. `TestAPolicerThatWasNeverSeenIsFoundWhenItFalls` is expected to fail.
