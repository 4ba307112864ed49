# A robbed relay shut itself, and stayed shut

An independent test found it, with two real relays among 157 mocks. It stopped each of the real relays' threads for a share of the time, in bursts of 5 to 50 ms, while 760 viewers joined.
At 40%, 52 to 84% of the viewers stayed dark, with most cores idle. A share of 30%, harmless alone, then kept 70% dark for good.
That [the real fleet](a-collapse-at-159-relays.md) collapsed for the same reasons is an inference.

## Causes, fixes and tests

| Cause | Fix | Test |
|---|---|---|
| A loop counted its wait for another loop's Control as work, and so read 74 to 86% busy | The wait is left out | `TestWaitingForAnotherLoopsControlIsNoWork` |
| Layers came back only after a second without stalls, and a relay with viewers on the base layer refuses all | A loop that works under half of its time gives layers back. It stays shut only while a near peer has room | `TestALoopThatIsIdleButStillStallsIsShutOnlyWhileAPeerHasRoom` |
| Suspended viewers were never resumed while writes trailed by 30 ms. The seeded test found this one | Such a loop resumes them too, unless it is swamped | `TestEveryGuardOfALoopLetsGoOnceItsLoadHasEased`, which failed on 23 of 60 seeds |
| While a loop lagged, handshakes had 3/16 of a core, beside five idle ones | They have a whole core while video leaves 2.5 | `TestALoopThatLagsBesideIdleCoresLeavesHandshakesAWholeOne` |
| Each camera's review looked at every relay, with all loops held | Among over 64 relays a route is kept for a quarter of a beat, unless a relay comes or goes | `TestInALargeFleetACameraLooksAtAllRelaysSeldomButAtOnceWhenOneLeaves` |
| A full relay looked at every relay again for each camera's `Door`, and cameras ranked all relays anew when one came or went | Among over 64, only hot or moving cameras name a door. Ranks are kept. At 55% the loops are held for 18 to 25%, and not 28 to 30% | `TestOnlyASmallFleetIsToldOfADoorForWantOfRoom`, `TestACamerasOrderFollowsItsPeersWithoutRankingThemAgainWhenOneComesOrGoes` |
| A Control did a fixed number of waiting calls, so the queue overflowed when Control was seldom had | It does half of a long queue | `TestALoopThatSeldomHasControlStillKeepsUpWithItsQueue` |

`TestALoopThatIsIdleButStillStallsTakesNobodyBack` is unchanged: its peers have room.

## What each gains

The independent test tried prototypes one at a time, at 40%. Each figure is one run's share of dark viewers.

| None | Waiting is no work | Layers come back | Kept routes | No ration beside idle cores | No `Door` for want of room | Fresh handshakes first |
|--:|--:|--:|--:|--:|--:|--:|
| 65 to 84% | 0, 1.3% | 9% | 16% | 67% | 46% | 44% |

The first alone was at the edge: with the fixes of [the sessions](relays-lost-their-direct-sessions.md) it gave 0.1 to 21%, and 61% at a robbery of 55%.

## The runs

`make test-collapse` is that rig. Each figure is one run's share of dark viewers once all had joined. A run fails from 2%, in bold. Every run kept all 157 direct sessions.

| Robbery | Without the fixes of doors and ranks, on a shared host | With all, on a shared host | With all, on an idle host |
|---|---|---|---|
| 40% | 0, 0, 0, 0.1 | | 0, 1.8, 0.4, 0, 0, 0 |
| 55%, and four peers a second come or go | 0, 0.1, 1.2, **2.7**, 0.6, 0.6, **2.2** | **4.0**, **7.6**, 0 | **5.7**, 0.2, 0.4, 1.1, **2.5**, 1.4 |
| 70% until 33 s, and then 30% | 0 | | 0.5, 0.2, 0.7 |
| 35% in bursts of up to 300 ms, until 33 s | 0 | | 0.9, 0, 1.3 |

The first run of each of the first two rows also had fresh handshakes go first. In the last two rows on the idle host, at most 0.1% were dark from 36 s, and nobody from 39 s.
Nine more runs at 55%, without the fixes of doors and ranks, were on a machine whose own host kept its cores waiting for 186 to 616 s in each minute. They left 16 to 65% dark.

**So 55% is at the edge.** Nothing stays shut there, but a tenth to a quarter of the viewers can be dark for some seconds at a time. That is not traced. In the two failing runs whose logs we read, a relay had called itself impaired and left service for a few seconds.

## Not kept

- **Fresh handshakes before those that have waited a second.** It [had done harm before](../../decisions/cluster/a-storm-among-relays.md), and it would let one network's storm go ahead of everybody else's joins.
- **No ration at all beside idle cores.** A process may have fewer cores than it seems to, and the ration is what protects video then.

## What it costs

- In a fleet of over 64, a route may go by loads that are 0.6 s older. One earlier simulation of 159 relays had its longest failover grow from 1.5 to 1.8 s with that.
- A relay whose host has taken cores that it cannot see gives handshakes up to a whole core while video lags.
- `make same` found 176 reports the same, and none different.
