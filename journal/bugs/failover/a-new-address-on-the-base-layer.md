# A change of address still freezes a far viewer

Found by an independent study in the simulator. This follows [the earlier attempts](../../decisions/layers/new-address.md).

**Where the time goes,** at 60 ms one way on 1.7 Mbps. The relay hears of the change with the next report, 25 ms later in the mean. The proof and the video's way take four trips, 240 ms. The keyframe takes 100 ms to cross. The frame in hand can cover about 150 ms of those 365.
The trips cannot be fewer unless video goes to an address that is not proved. So only the keyframe is left to shorten.

| | `new-address`, seeds 1-20: freezes | good picture | changes a minute | just after a hop, longest gap | two changes in a row |
|---|--:|--:|--:|--:|---|
| as it is | 147 | 98.4% | 0.9 | 433 ms | freezes |
| start again on the base layer | 5 | 92.2% | 8.2 | 266 ms | freezes |
| keep a camera's first frame in hand too | 147 | 98.4% | 0.9 | 238 ms | freezes |
| prolong the hold at a second change | not run | | | 433 ms | freezes |
| all three | not run | | | under 200 ms | freezes |

**None was kept.** The base layer all but ends the freezes, but each change of address then costs two changes of layer, and `steady` breaks 138 times. It trades one promise for another.
To hold the first frame delays every join by a frame, and alone cures nothing. [The diff](a-new-address-on-the-base-layer.diff) has both. To allow the base layer once in five minutes was not tried.

**The tests,** which are expected to fail: `TestCrowdsAndEdgesKeepTheirPromisesWithNoFault/new-address`, `TestAChangeOfAddressJustAfterAHopFreezesNobody` and `TestTwoChangesOfAddressInARowFreezeNobody`.
