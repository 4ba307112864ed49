# Over UDP a bucket still hid a limit, in two ways

Found by a developer, with the generated bad spells.

[Generated bad spells](recovery.md) found both. The picture was whole, but took over 85% of the link for good.

**Jitter hid a small bucket** (case 185). A cluster far over a policer of 357 kbps gave a rough reading, and through 6 ms of jitter its bucket was not seen. The reading counted as searched at face value, so the bucket's bytes proved 443 kbps.
Through jitter, a rough reading now counts as searched only up to its lower bound. `TestABucketThatJitterHidesProvesNoLayer` fails on 5 of 10 seeds without that, and on none with it.

At first that held at any rate, and kept viewers behind a short queue low: each search overflowed it, read it roughly, and called for the next.
At 4.6 Mbps, with 6 ms of jitter and a queue of 8 ms, a viewer was a layer low for 33% of the time, where it had been for 3% (17 seeds). The rule now holds only under 960 kbps, and that is 3% again.
`TestAShortQueueWithJitterIsNotSearchedForABucketAgainAndAgain` fails without the bound.

**A fast policer fell, and kept its bucket** (case 11987). The search allowed for the bucket of the most that had been proved, but probes stop at the top layer's edge. After a fall it now allows for twice that, as it does for a policer that is known.
`TestAPolicerThatFellMayHaveKeptMoreBucketThanWasProved` fails without it.

**The cost.** Longer searches on a link that drops bursts, if it is thin and jitters, or has fallen.

**What is left (open).** A fall so deep that almost nothing arrives looks like an outage, and what was searched before it stands. To forget that after any congestion would cost every link a search; we did not try it.
`TestAFastPolicerThatFellIsSearchedThroughItsOldBucket` is expected to fail. Its viewer is stuck on 6 of 10 seeds, and was on all.
