# Every relay follows every rate group

**The problem.** `latecomers-with-no-address` broke `right_layer` on 13 fresh seeds of 102. In eight of nine that were traced, a latecomer landed on a relay that had none of its crowd, and climbed.

| Step by step | `right_layer` | Any promise |
|---|--:|--:|
| Before, seeds 1001-1100 | 9 | 15 |
| Every relay follows every rate group, and tallies carry round trips | 1 | 7 |
| A share at the edge of two octaves goes with the larger group | 0 | 1 |
| The same, seeds 2001-2104 | 2 | 3 |

Those three had two causes.

- **Following made one of them.** A relay with no members knows nothing of the weights by which the others padded. It read a share of 850 kbps as 2.75 Mbps, and the rest took that over. A ramp's outcome now says whether it was planned, and a relay that had no part in the plan leaves the sums to those that had. It also publishes nothing, so following costs no messages.
- **Three latecomers came within a second.** The leftovers that had to make room were on another relay, which heard a round later. A latecomer is now announced at once.

## What it cost `no-address-grows`

That open scenario got worse, on seeds 2001-2034. A rate group's first reading is low, since some members still have the layers that they took alone. It took two more of everybody's ramps, 19 s, to replace it.

| | `right_layer` | `no_lockstep` | Good picture |
|---|--:|--:|--:|
| Before following | 16 | 7 | |
| Following | 20 | 16 | 92.3% |
| With the two fixes above | 20 | 14 | 93.6% |
| And without joining the larger group | 23 | 15 | 93.3% |
| And the video above the level added to the share | 18 | 15 | 95.4% |
| **And a first reading gives way to a higher one** | 13 | 9 | 94.4% |

**What failed.** Behind a policer a share is read to within 30%, so we let it join the larger group over all of that range. `eight-with-no-address` then broke on 15 seeds of 16, from 12, and `crowd-with-no-address` on 13 of 96, from 11.

## What is left

On seeds 7001-7250, which nobody had run, `right_layer` still breaks on 6, and some promise on 8. So the two fixes above mended their own seeds, and no gain from them shows in the rate.
In two of the six, one viewer was outside the crowd's group, read 9 Mbps in a ramp that the crowd sat out, and took the top layer. The other four were not traced to a cause.
A viewer needs a tie to its crowd that outlasts one odd reading. `TestNobodyInACrowdWithNoAddressTakesTooMuchOnAnySeed` is expected to fail.
