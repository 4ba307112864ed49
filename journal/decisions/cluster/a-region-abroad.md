# While a region is abroad, and coming home

**The problem.** In `world-small` the worst 1% had 87% good picture. We expected the zone's loss or the crowd to be the cause. But the worst five were vans in the lost region, a layer low from its loss to the end.
In `region-dies` nine local viewers of one camera did the same. And a viewer that had failed over to its camera's region stayed there.

## The relay did not know what the viewer knew

A viewer keeps its bound on the camera's clock through a failover. It was learnt on the short way, so it is 80 ms better than any that the new way can give. The new relay took frames to seem a whole round trip older, found
no time for a top keyframe, and withheld the layer. A Ping already had a word for this, `transit`, for sessions that begin behind a queue. A viewer abroad now sends it too.

Forty vans on 4.6 to 6 Mbps and their ten cameras lose their region, 40 ms from the next:

| | Violations, in 20 s after; six seeds | Worst five | Violations, in 115 s; four seeds | Worst five |
|---|--:|--:|--:|--:|
| Before | 14 of `failover` and `right_layer` | 74% | 54 | 58% |
| The viewer tells its transit | 2 | 91% | 34 | 86% |
| And a layer is left when its slack is gone | | | 122, against 32 beside it | 55%, as beside it |

The bound gains 1.2 ms a second, so the gain is over in about 70 s. The last row flapped, and was not kept. It and the run beside it had a bug: whether a line was abroad was decided
as it was activated, and one that opens by a false start has no round trip yet.

## A third region

Its way is 140 ms, the old bound adds 120, and a top keyframe takes 60. That leaves some 20 to 60 ms, which the bound uses up. Twenty-four such viewers, with the region down for 15 s, on seeds 1 to 4:

| | Good picture | Frozen | `base_flows` | `steady` | `failover` |
|---|--:|--:|--:|--:|--:|
| Before | 84.5% | 4.10% | 121 | 51 | 9 |
| A layer is left when its slack is gone | 81.3% | 3.20% | 78 | 34 | 8 |
| With 8 ms to spare | 79.9% | 3.20% | 71 | 36 | 11 |
| By the rate that the link has proved | 76.7% | 3.03% | 65 | 30 | 16 |
| Only: such a camera goes home after 4 s of calm, not 15 | 88.8% | 3.13% | 68 | 38 | 9 |
| **That, and a layer is left when its slack is gone** | 87.4% | 2.79% | 45 | 18 | 8 |

The failover itself is about 2.3 points of the frozen share. We gave 1.4 points of good picture for the end of most freezes of seconds. The cure is still for a camera to send to two regions.

## Parity

In `region-split-on-a-lossy-way` feeds presumed no loss, because a camera of one layer never has its viewers' links probed, and presumed parity took only room that was proved.
For a viewer abroad it now takes the room that known loss would. On ten seeds, 50 violations became one. The relay hears that the viewer is abroad a round trip after it starts.

## Home

A relay can tell that a viewer is far, but not from where. So the viewer names the nearest relay that it has watched from, once it has been on one 30 ms further off. Nothing is added to any other viewer's messages.
Naming a region would outlast any change of relays, but would have put that name in every Route. The move is the one that splits a crowd.

A viewer that says it is at home is believed. The old guess, by its round trip, would have sent a van abroad again, and it would have come home again.

## Changing cameras meanwhile

With the vans mended, `world-small` showed a change of cameras that took 10 s. A viewer begins with the relays that it was given, to stay in its region, and all fifteen were dark.
One that is abroad now begins where it is, since it will be brought home. One that is not yet abroad dials a learnt relay every other time, once two dials hang.
Among thirty who change every 6 s, on two seeds, 22 changes took over 2 s, and now none does.

## A thin link

The same move takes viewers round a link between two relays that has no room for their layer, if they already stand by on their camera's relay. That needs no zones. `thin-backbone` now holds on 220 seeds.

## What is left in `regions`

Of 144 viewers 200 ms from their camera, five never had the top layer. In the four that we read, a frame is 270 ms old by the bound when it reaches their relay, and its keyframe lacks 9 to 23 ms.
Half of those 270 are the way back, which [nothing can prove](../ages/asymmetry.md). Having cameras with far viewers presume loss took `base_flows` from 12 to 8 and left good picture as it was, which is within chance, so it was not kept.
