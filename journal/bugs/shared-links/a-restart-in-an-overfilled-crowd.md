# A restart on a forbidden layer, in a crowd that had overfilled its link

**How it shows.** At its own seed of `restart-in-a-crowd`, 29 viewers with no address in common share a fair queue of 66.6 Mbps. After a relay is killed, five restart on the top layer, and `safe_restart` says that their link forbids it.

**It is not the restart.** Those viewers had had that layer for 40 s or more. Two others climbed 1.4 s before the kill, which took the video from 80% to 85.8% of the link. Above 85% every layer over the fair share is forbidden, so the same run breaks `right_layer` for 24 viewers.
No frame was late or wrong, and the checker is right by its rule.

**Cause.** The crowd is not all in one rate group. Those who took the top layer while the link was still empty read ramps at their own rate, 3.2 Mbps, where the rest read 1.97. Six of them form a second group, and about five are in none.
The large group reads the room that the others' video leaves, and fills 85% of that. Nobody keeps the 15% that belongs to the others' share, so the whole can reach 89%.

**How often.** Of 24 other seeds, four break `right_layer` for about 20 viewers, and none breaks `safe_restart`, which also needs a fault within such a spell.

**Why they were outside it.** A dump of each member's reading in each ramp showed three ways.

1. A member that the group did not yet trust padded at the ramp's own rate, and the heavy members at 1.7 times that. A fair queue spared it until they had stopped. It read a far higher level, dissented, and was never trusted.
2. Several such members read alike, and formed a group of their own. The two groups' levels differed, but the rates at which their flows were held back were the same: 3.2 to 3.3 Mbps.
3. A viewer that had never suspected anything checked its layer 0.4 s after the heavy members had stopped. It found room, and the crowd had read its video as constant traffic, which has no margin.

**The fix** is in `bwe/share/fairqueue.go`, and acts only where a rate group with leftovers has found a fair queue. An untrusted member pads as the heaviest do. A reading at the heavy members' rate leads into their group.
A viewer outside any group, as far away as such a crowd, checks its layer in step with the crowd's edges. It need not find out whether it is a neighbour: if it is, the crowd reads less room.

| Seeds 900041 to 900064 | Good picture | Seeds that break `right_layer` | `safe_restart` |
|---|--:|--:|--:|
| Before | 96.5% | 7 | 4 |
| 1 | 97.4% | 5 | 3 |
| 1 and 2 | 98.7% | 6 | 0 |
| **All three** | 99.5% | 3 | 0 |
| 1, also before the queue is known to be fair | 98.6% | 6 | 0, but `base_flows` 7 times for 1 |

| Seeds 7001 to 7048, which were not looked into | Good picture | Worst 1% | Seeds that break `right_layer` | `safe_restart` | kbps |
|---|--:|--:|--:|--:|--:|
| Before | 97.2% | 61.9% | 15 | 6 | 1,677 |
| 1 and 2 | 98.8% | 82.9% | 8 | 1 | 1,678 |
| **All three** | 99.5% | 94.8% | 3 | 0 | 1,672 |

`no_lockstep` broke for 82 viewers on those seeds, where it had for 75. What is left of `right_layer` is a spell of some seconds, and was not traced.

**Wrong guesses.** We had thought that it needed a new kind of ramp, which only one group takes. And to have members that are still arriving pad as the heaviest changed no run.
Restarting a layer lower, or filling less than 85%, were not tried: the first costs every failover, and the second is a guess at how many are outside the group.

At first viewers who had shown their links to be their own kept step too. That changed the luck of `crowd-outlives-its-bottleneck`, where they leave a group one by one. They no longer do, and that scenario breaks on the same three of 120 seeds as before.
