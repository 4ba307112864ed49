# One copy for each region, and viewers near home

**The problem.** Each viewer went to its camera's relay, so every one cost a copy between regions. In `regions`, viewers 200 ms from their camera were frozen 0.7 to 0.8% of the time.

## Who is the head

| Option | |
|---|---|
| The first of the region by the hash | Not built. It may have no viewers, and so be one more relay to fail. Relays that disagree on who is up disagree on the head |
| The camera's relay names one of those that pull it | Chosen. It hears them all ten times a second, and there is one opinion |

Every relay that has the camera's viewers or their standbys keeps its own pull to the camera's relay, and only the *layers* come from the head. So all that rested on the direct pull (the clock, the heir, rivals, drains) is as it was,
and when the head dies the others need no handshake, which takes a second at 200 ms. The price is an idle session for each, with twenty small messages a second.

## Far viewers have no time to spare

A frame's age is overstated by the whole way back, so at 200 ms a viewer has about 100 ms, and the furthest 40. Going through a near relay buys none of it.
These are from `regions` cut down to its 72 far viewers and 24 cameras, on seeds 1 to 3. The worst 1% is of five viewers.

| | Frozen | Worst 1% | First picture, 99% |
|---|---|---|---|
| Near relays; the camera plans its parity by what the far region needs | 0.14% | 58, 99, 88% | 1.9 s |
| And the camera paces up to three times as fast for them; their feeds presume loss at first | 0.09% | 99.5, 95, 88% | 1.9 s |
| And a pull asks for a layer as it opens | 0.07% | 99.5, 99.8, 88% | 1.7 s |

The changes within a row were not measured apart. What is left is out of reach: on seed 3, a round trip of 326 ms and a keyframe that takes 68 ms on the camera's uplink leave nothing of the 400.

Passing over a keyframe that has waited, when a far pull starts, gained nothing: the next is rationed either way.

## When the camera's region dies

Its cameras go to the nearest region, which is 140 ms one way from the third. No choice of region suits viewers in all three. In a cut-down `region-dies`, on three seeds:

| | Breaches of `failover` |
|---|---|
| Viewers go to the camera | 12 |
| Near relays | 17 |
| A new pull keeps the last one's bound on the camera's clock, as viewers always did | 5 |
| The refuge is dialled while the camera is still looking for it, and feeds start again from the base layer | 2, both of a layer that was not regained. All had a picture in 3 s |

The old bound is no cure. It loses 1.2 ms a second to what clocks may drift, so after 20 to 60 s those viewers lose layers, and the furthest their picture. The cure is for a camera to send to two regions.

## Found only on real processes

A drill's relays meet before their links get their delay, which is a change of route. The mesh then never took another sample of its round trip, by Karn's rule, and sent every segment twice.
A region 140 ms away seemed to be 8 ms away, and its local viewers were taken for visitors and moved abroad. A stream now believes the eighth such sample in a row.

A pull with `insist=1` is a neighbour's session. The first pulls to a refuge opened, and never brought a frame.

## The whole scenarios, on seeds 201 to 203

| | |
|---|---|
| `regions`: worst 1%; violations | 100, 79 and 89%; 0, 12 and 3 |
| `regions-lossy`: the 24 viewers at 200 ms, without a picture | 0.38, 0.65 and 0.14%. The worse dozen had 1.2% once |
| `region-dies`: the slowest of 144 failovers | 2.6, 2.3 and 2.4 s. `failover` still broke 1, 4 and 2 times, by layers not regained and by far viewers' freezes |
