# Relays that know their zone

**The problem.** A relay knew neither where it was nor what failed with it. In `scenarios/zones/regions.yaml` the hash sent two cameras in three abroad, and local viewers had
the top layer for 53 to 57% of the time. When a third of the fleet went dark, a third of those hit lost their standby too, and a fifth were not back in 3 s.
One relay of `hot-5000-zone.yaml` got 4,000 offers in a second. [The guide](../../../docs/guides/zones.md) has today's rules and figures.

## Clients are told nothing

We had planned to put a zone beside each address, and to have clients repeat their region in each offer. Neither was needed. A client stands by on the first relay of its Route
and dials the rest in order, so the relay decides everything, and old clients gain as much as new ones. The weighted hash is `-ln(u)/seats`, which among equal relays
is the order that clients work out for themselves.

The order of regions comes from the round trips that the direct sessions measure anyway. They include up to 20 ms of delayed acknowledgement, so regions closer than that may be taken in either order.

## What each rule gains

On `zone-dark.yaml` with one thin layer, seed 4, each rule left out by itself:

| | Viewers who failed over | 99% back in | Slowest | Pulls over viewers' bytes |
|---|--:|--:|--:|--:|
| All rules | 377 | 1.15 s | 1.55 s | 2.4% |
| Seats kept for the worst neighbour, not the worst zone | 354 | 1.15 s | 1.73 s | 1.3% |
| The three peers that show a relay is not cut off, chosen by hash alone | 400 | 1.71 s | 1.99 s | 2.3% |

So at half load, with [moves](moving-one-camera.md) evening it out, seats kept by zone gain little, and they cost pulls. We had expected them to matter most. That is one seed.

A standby goes to its own zone before another region. The other order would survive the loss of a region's only zone warm, but each restart there would send cameras abroad.
Dialling the next region cold takes 1.5 s at the median.

## Herds

Most of the work was in finding choices that many relays make alike.

| What happened | Most offers in a second at one relay | The rule | Then |
|---|--:|---|--:|
| With a zone of the fleet gone, every standby looked for the last relays with room | 1,282 | Once the other zones *together* have promised all their seats, a standby is accepted where it is | 523 |
| A zone was added, and all 600 standbys went there at once (`scale-out`, one thin layer) | 268 | Cameras take turns, over 4 s | 96 |
| A crowd's origin took all joins until its claim was heard, and then its share too | 308 | It is left out while joins are shared | 246 to 251 |
| Its standby was early in the order, so had a share as well: 400 viewers after the failover, all needing one standby | 268 to 324 | Origin and copies stand by on relays from the *end* of the order, one each | 223 to 263, now at the joins |

At first a copy's twin was the relay of the same rank in another zone, since that has the camera already. The fullest relay after the fault was then at 65 to 76% of its seats, where now it is at 36 to 39%.
Having to start a pull costs about 20 ms at the median.

**Pacing made it worse.** We told a copy's viewers of a new twin at 60 a second ([the diff](zones-paced-routes.diff)). On the same three seeds the peak went from 268 to 318, to 541 to 722.
Those who waited seem to have given up on the dead twin and gone to their Route's second relay, which all copies had in common. Each copy now has a second of its own, though without pacing that changed no peak.

**A crowd's first offers** cannot be spread by relays: a client that is given all sixty addresses starts with the hash's first, and knows nothing else yet. A name for the region spreads them, and so does the page's list.
We made the lab do as a name does wherever there are zones, by `WatchConfig.Scatter`. The figures above rest on that; without it the origin must redirect every join.
It costs a redirect: the median first picture of `zone-dark` went from 0.52 to 0.67 s, and in the fleet a few joins on slow cellular links take over 2 s. So it is not the client's default, and
a cluster without zones still sends a crowd's offers and standbys to the origin.

## Standbys that stayed in their own zone

With 29 viewers on six real relays of eight seats, 11 of 140 stood by in their own zone long after a zone's loss. A client that has any standby tries only the first relay of its Route.
That one could be full, or could refuse because another had a seat more, a rule of ours that was meant to keep one relay's loss warm. The rule is gone, a Route names no full relay first,
and a relay whose viewer has stood by in its own zone for 4 s chooses another. With one thin layer, the loss of the large relay of `unequal` then takes 2.0 to 2.5 s; with three it had taken 1.6 to 2.2 s.

## What is left

In `regions`, viewers 140 and 200 ms from their camera freeze on lossy links, some take over 2 s to join, and one or two stay a layer low. That is [their own path](../layers/repair-or-parity.md), on the best route.

In `region-dies`, the cameras of `us` go to `eu`, 80 ms away. Their viewers in `ap` are then 280 ms from them, and a few of the twelve are dark until the cameras are home. Going to `ap` would
do that to the 96 viewers in `us` instead. Only a camera that sent to two regions could serve all.
