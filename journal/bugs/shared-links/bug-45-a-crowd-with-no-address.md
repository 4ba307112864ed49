# A crowd with no common address oscillated, and its latecomers froze everybody

Found by the search in simulation.

**How it showed.** Four viewers behind one policer changed layer every 15 s. Six who joined 24 on one link took the top layer, and all thirty were frozen up to 14% of the time.

**The cause.** A policer shows no common delay, so its viewers seldom group. Each found room when it probed alone, and took it from the others, and nothing counted a viewer's changes.
A crowd leaves 15% of its link idle, so latecomers found room too. Everybody then took the crowd's own queue for a download (`capacity/elastic.go`), and nobody stepped down.

**The fix** has two parts.

- *Restraint* (`share/changes.go`, `share/restraint.go`). A viewer counts its changes. After three in five minutes, with a climb that failed, it climbs only by what it reads while everybody pads.
  A link that has grown shows its room then too, and a neighbour's share does not, so there is no timer to wait out. This holds only behind what has seemed a policer, or where a ramp has contradicted the viewer's own probes.
  The count does not go to the next relay, so a failover is as fast as it was. A rate group gives no leftovers to a member who has no changes left.
- *Latecomers* (`share/latecomer.go`). A new viewer whose round trip is that of a settled rate group on its relay stays on the base layer until it has been through a ramp with that group, which keeps room for it meanwhile.
  A queue that stands while latecomers are expected is no download's. One who came unexpected is found by its delays, which are now compared with those of the group's members too.

| seeds 1 to 20 | seeds that break | violations | changes a minute | frozen | kbps | padding |
|---|--:|--:|--:|--:|--:|--:|
| `crowd-with-no-address`, `steady` | 12 → 0 | 271 → 0 | 2.59 → 1.03 | 0.01% → 0.01% | 532 → 429 | 38% → 51% |
| `latecomers-with-no-address`, any promise | 19 → 0 | 1,362 → 0 | 0.67 → 0.44 | 0.80% → 0.00% | 496 → 522 | 7.5% → 6.3% |

On seeds 101 to 120, `steady` holds on all for the first. The second breaks `no_lockstep` once, and nothing else.
Ninety fresh cases of nine kinds of `survey links` showed no difference. Of ten of `crowds/no-address` one newly broke: a viewer that was restless while its crowd formed climbed 2.5 s late.
So one that has found its crowd behind a queue is no longer restrained, and that case holds.

**The cost.**

- The four behind the policer get a fifth less video, since they no longer take turns at a layer that does not fit them all.
- A round trip is a poor hint. A stranger who is as far away as such a crowd, on the same relay, has its own layer after up to 14 s, where it was 3 (`strangers-beside-a-crowd`). That is within the 30 s promised.
  The crowd may give up leftovers for strangers, once in five minutes: with 45 of them at once it had 541 kbps, where it had 608.
- A viewer alone on a link that has come and gone three times may wait for a ramp before it climbs (`wide-after-failed-climbs`). Behind a policer it got 6% less video and padded 18%, where it was 15%. Behind a queue it got 1 to 2% less.

**What failed.** Restraining every viewer whose climbs fail was steadier behind a fair queue, but cost a viewer alone behind a queue 8% of its video, and up to 8 s at a recovery.
Going only by the policers that ramps have found missed some, and `steady` broke on one seed of 20.

**The tests.** The two scenarios on 21 seeds each, in `TestThePromisesHoldWhereABugWasMended`; the two of the costs, in `regressions`; `share/restraint_test.go` and `share/latecomer_test.go`.

**What is left (open).**

- `crowd-with-no-address` still breaks `no_lockstep` on two seeds of 20, and `right_layer` on one (`TestACrowdWithNoAddressKeepsItsOtherPromisesOnAnySeed`, expected to fail).
  On seeds 7 and 13 three of the four change layer in one second, and on seed 18 three are too high for a while. They share a policer, and so seldom know of each other. These seeds were not traced further, and no fix was tried.
- `eight-with-no-address`: where a policer has room for the top layer of a few, `steady` breaks on three seeds of five (four before), and `right_layer` on four.
  Behind a fair queue the same crowd breaks `right_layer` on four of five, as it did, and three viewers break `steady` on one of five, as they did.
- `policer-widens-with-no-address`: after the rate is more than doubled, some climb late on seven seeds of ten (nine before).
- A latecomer is expected only on a relay that has members of its crowd.

**A latecomer in a ramp,** found by seed 16 of `latecomers-with-no-address` once other fixes had changed its luck. One who joined during the crowd's ramp took that queue for distance, so was not held, and took the top layer.
The least queue that the crowd has now is allowed for. That seed fails without it, and seeds 1 to 20 then break no promise. It costs a stranger who is that much further away the same wait, if it joins just then.

**Suspicions that lapsed together,** found by seed 2 of `crowd-with-no-address` once other changes had redrawn it. A suspicion is counted in ramps, so neighbours' ran out at the same instant.
Three then probed at once, the policer's bucket let each through, and all climbed within 50 ms. Where the last ramp filled a policer, each is now held for up to 3.5 s more, by the jitter that it already has (`share/suspect.go`).
On seeds 1 to 120, `no_lockstep` breaks on 2 where it broke on 5, and any promise on 8 where it was 11, at 580 kbps against 578. Those are small counts, and two of the eight are new: 53 (`no_lockstep`) and 61 (`base_flows`). They and seed 14 were not traced.
