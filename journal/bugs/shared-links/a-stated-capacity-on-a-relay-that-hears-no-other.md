# A relay that heard no other neither kept to a stated capacity nor used it

Found by two testers, on real processes. It took only the loss of NATS, or of one relay of two.

| a site of 6.8 Mbps and 12 viewers, on a link with far more | before | after |
|---|--:|--:|
| they come after NATS has gone, or after one of two relays was drained | 159% of it | 71 to 78% |
| one is there, and the rest come after | 151% | 71 to 78% |
| NATS goes, then their relay, and they go to two others | 159% | 78% |
| eight leave, without NATS or on the last relay of two | 24% | 53%, all on the top layer |

And when ten joined six on a link of 28 Mbps without NATS, most stayed on the base layer for over a minute.

**Causes.** Ramps find a link's end without NATS, but only counting finds a stated capacity, and the count was wrong in four ways.

- A group that had never known its size went by ramps alone.
- The size that it did know never fell.
- Viewers with room for all leave the pool. They kept the top layer when newcomers came, since the census that says whether their room is needed had stood still. Their video then passed for other traffic.
- The last relay of two took its peer's goodbye for the loss of NATS.

**The fix** (`share/apart.go`) acts only where a capacity is stated and the group is isolated.

- The last census is kept up to date with this relay's own members, and bounds the share even if there was none.
- A viewer who hangs up is taken off. One who says farewell first, or lets its lease lapse, may be on another relay and is not, unless no other answers.
- A viewer outside the pool goes back into it when a ramp finds no room for its layer.
- Viewers who fail over to a relay with no census keep to the layer that they brought, with the room of those who hang up, or else to that relay's equal part of the capacity.
- A relay whose peers have all said goodbye, and no longer answer, shares a stated capacity out as if NATS were there. If none of them is in `--peers` it also no longer reports itself isolated, nor lists them as `unreached`.

**Cost.** No format has changed. Five scenarios of crowds and cuts with no site gave the same report, byte for byte.
A viewer who fails over to a relay with no census can stay on a lower layer than its share until NATS is back. So can newcomers, where viewers on other relays had the whole of a capacity that is less than the link's.
A relay that is cut off from every other takes itself for the only one.

**What is left.** `site-grows-without-nats` broke on 28 of seeds 21 to 80, and now breaks on 5: as many as with no capacity stated. On two of them newcomers take 43 s.

On real processes it can be worse, and those who were there can lose their share too. In one run of five by a tester, ten joined six on one relay, and within 6 s five of the six were on the base layer. They stayed there for 85 s or more, and the sixth followed.
Only two of the 16 had left it by the run's end, with about 6 of 28 Mbps in use. The other four runs held. Three runs of four broke before the fix, so it is rarer, but not gone. The cause has not been traced, and no test shows the old viewers' loss.

A relay counts only those who come to it or leave it. So a crowd that comes to several relays without NATS can be sold the capacity by each, and the room of one that leaves several is only partly taken up.
Giving each relay an equal part was weighed, and not built. Viewers gather on their camera's relay, so that would put a healthy site on the base layer at a third of its capacity.
Relays would have to tell each other their counts over their own sessions, which is a change of protocol that has not been tried.

**Tests.** `TestAStatedCapacityIsKeptAndUsedByARelayThatHearsNoOther`, which held on seeds 1 to 20 and runs four; `site-grows-without-nats`; `share/apart_test.go`; `TestTheLastRelayIsNotIsolatedIfTheOthersHaveLeftForGood`.
`TestAStatedCapacityIsKeptAndUsedBySeveralRelaysThatHearNoOther` and `TestNewcomersAtASiteHaveTheirShareInTimeWithoutNATSOnAnySeed` are expected to fail.

## When NATS comes back

Found by a simulation of this fix, and still open. Both scenarios are expected to fail.

| | a layer low | too many change at once | |
|---|--:|--:|---|
| `site-grows-and-nats-returns` | 6 seeds of 6 | 5 | Some 3 s after NATS is back, up to nine of sixteen drop to the base layer, mostly for 8 s |
| `site-shrinks-and-nats-returns` | 5 of 6 | 3 | Those who stayed are on the middle layer for 7 to 18 s longer than they may be |

The cause has not been traced, and no fix was tried. The place to look is `Group.isolate`, where a group drops all that it counted while it was apart.

## One who comes and goes

Found by a tester of this fix. Where the link is thinner than stated, each hang-up took a share off the capacity that ramps had read, and no newcomer put one back. So one viewer who came and went every 3 s pushed up to nine of the other eleven to the base layer.
Now a share is taken off only when the pool gets smaller than it has been since NATS went. Going by its size at the last ramp was tried first, and still wore the capacity down by a fifth, since that is a mean of many ramps.
`TestOneWhoComesAndGoesWithoutTheBusTakesNothingOffTheCapacity` fails without it. The room of newcomers who leave is now given out as soon as they have.

## Newcomers after a failover

Found by a tester, on real processes, and still open. It is older than this fix. A site is stated as 20 Mbps, and its link has 7. NATS goes, then the relay of its twelve viewers. Six leave, the rest climb to the top layer, and six more come.
The first six kept the top layer for 20 to 40 s, the newcomers waited about 40 s, and all together had 63 and 67 gaps of over 200 ms in two runs. Before this fix they had 38 and 45.

`site-grows-after-a-failover` tells that story, and is expected to fail. On at least seven of seeds 1 to 10 pictures freeze for 0.2 to 0.7 s after the newcomers have come, and on at least five viewers are on the base layer for 11 to 21 s longer than they may be.
With NATS, or with no failover, six seeds have neither, and the misses of the other four begin long before the newcomers come. With no capacity stated it is as bad.

The cause has not been traced, and no fix was tried. What the failover changes is that the viewers' new relay has never had a census of the site. The tester's idea is that such a relay should make room for newcomers at once, if ramps have found the link full.
