# A healthy source with much jitter stayed dark

**Found by** following an independent test's lead: an `rtp://` sender with jitter once stayed dark after a restart.

**How it showed.** Of 50 flights of 9 s, with 0 to 4 s between them, all were shown at up to 60 ms of jitter, one in ten at 100 ms, and none at 200 ms. A restart only asks for a new proof of pace.

**Cause.** That proof takes thirty touches of the floor of a source's delays, and a floor that goes untouched for 3 s is given up. With enough jitter, that always comes first.

**Fix.** The quickest picture of each half second is put to [the test for bursts](a-source-in-bursts-was-slow-to-be-shown.md). They must keep within 100 ms, and level, for 16 s.

| Jitter | Median wait of 100, in virtual time | Longest |
|--:|--:|--:|
| 60 ms | 4 s, the same | 7 s, the same |
| 100 ms | 15 s, the same | 26 s, now 17 |
| 200 ms | over 10 minutes, now 17 s | now 33 s |
| 300 ms | now 151 s | over 10 minutes |

No more of the 324 draining backlogs at each rate were shown than without it.

**Tests.** `TestASourceWithMuchJitterKeepsPaceUnlessItDrainsABacklog`. `TestASourceWithAThirdOfASecondOfJitterKeepsPace` is expected to fail.
