# Viewers who share a policer but no address freeze each other: still open

Found by an independent study in the simulator. Neighbours are found by their common delay, and a policer delays nothing. So each probes as if alone, and empties the others' bucket.

**What was tried** is to match losses too, in the bins of 150 ms that delays have. `policer-no-address` is the bug. `fallen-policer` and `stalls-behind-a-policer` are like links of the viewers' own, and break on none of seeds 1-8 as it is.

| who is taken for a crowd | `policer-no-address`: seeds that break, and time frozen | like links: seeds of 16 that break |
|---|---|--:|
| as it is | 18 of 20, 1.9% | 0 |
| any three who drop together | 1 of 12, 0.2% | not run |
| if one of them has met a policer | 5 of 20, 0.5% | 7 |
| only those who drop with no padding of their own, while another's padding meets a policer | 5 of 8, 0.9% | 0 |
| all who dropped in such a bin | 8 of 20, 0.6% | 0 |

Like links drop together too: at a common ramp, at a keyframe that all are sent, and when all fall. The last two rows allow for that.

**Why the last was not kept.** It also changes `noisy-links`, where 180 viewers have links of their own, so it takes strangers for neighbours by chance. That scenario's test still passes. But such chances grow with a relay's viewers, and it has not been run on the survey or a fleet. [Its diff](a-shared-policer-with-no-address.diff) is where to begin.

**A change of address** was not tried again. [The small cures](../../decisions/layers/new-address.md) have been, and video may not go to an address that is not proved.

**The test.** `TestCrowdsAndEdgesKeepTheirPromisesWithNoFault/policer-no-address`, which is expected to fail.
