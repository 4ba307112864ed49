# A frame at a time

**The problem.** A relay carried 600 to 780 viewers a core on the fleet's thin links, where the kernel and the cipher alone would allow 2,500.
Each packet of a frame went round the track's whole loop, and on a thin link each also left by itself.
We wanted an ordinary frame to cost one decision, one record and one send.

A frame's packets now share one decision, one pace and one hand-over. Sending them unpaced on a thin link gains more, and is built, but [was held back](#why-whole-frames-are-not-shipped) until [later](quiet-viewers.md).

## What the profile said

These are shares of the relay's CPU by `perf`, with 300 viewers over a veth, in one run each. The runs after had whole frames too.

| | `--mix field`, before | after | `--mix top`, before | after |
|---|--:|--:|--:|--:|
| Deciding to send | 4.0 | 2.7 | 4.7 | 2.8 |
| Working out the pace | 0.9 | 0.6 | 3.2 | 1.3 |
| Headers, the ledger and the log | 1.8 | 1.6 | 2.8 | 2.7 |
| Handing over to the outbox, with the one copy | 2.1 | 1.7 | 3.6 | 3.3 |
| The rest of a feed's turn | 6.4 | 5.2 | 4.2 | 4.5 |
| The kernel's sending | 25.1 | 20.8 | 17.6 | 18.1 |
| SRTP, outward | 8.3 | 7.0 | 18.0 | 18.2 |
| Reports, from the DTLS record to the choice of layer | 17.1 | 19.6 | 15.0 | 16.2 |
| Reading, and ingest | 17.6 | 20.9 | 17.9 | 21.2 |
| Sleeping and waking | 8.4 | 10.3 | 6.0 | 3.6 |

So the work for each packet was 14% on the top layer, and only 9% on thin links, where a frame has two to five packets. There the sends were what cost.
A count showed that 40% of a feed's sends began in the middle of a frame. A feed made 54 sends a second, for 30 frames.

## Each change by itself

| | field | top | |
|---|--:|--:|---|
| One decision for a frame, and all else for each packet | | 2.0 points of the profile | part of the next |
| One pace for a frame | 0.3 points | 1.9 points | kept |
| One header, and one call that enters all its packets | 0.2 points | 0.1 points | kept, since the next needs it |
| One call of the shell, which finds the session and its train once | 0.4 points | 0.4 points | kept |
| Those four together, in viewers a core | 0.99, 1.01, 1.07 | 1.06, 1.12, 1.18 | no simulated packet moves |
| A busy relay sends a calm viewer's frames whole, on top of those | **1.14, 1.16, 1.07** | | not shipped. A feed makes 32 sends a second |

The fifth row is of runs that alternated with `71a61ab1`, so it holds other changes too, and the host's drift: the third pair ran when the host was faster.
The profile bears out about 1.05 of the top layer's gain. Its runs had whole frames too, but a fast link took those before.
The last row is of pairs that ran at the same moment.

With whole frames, a core carried 679, 720 and 727 viewers of `--mix field`, where `71a61ab1` carried 603, 613 and 624. On the top layer it carried 501, 542 and 576, for 473, 485 and 488.
Beside `5e48cfb0` it carried 619, 713 and 753 (599, 506, 533), and 448, 521 and 548 (490, 413, 397). The host held up the first of our runs there and the last two of the old one's, so take about 1.2 and 1.1.
Every promise held in each. [The figures](../../../docs/performance.md#viewers-for-each-core) are of what is shipped.

## One way for all video

`track.sendFrame` is the only way in which video leaves a feed for the first time. It sends a run of one frame's packets.
The run is one packet long wherever something may come between two: in a keyframe, a probe or a switch, beside parity, behind a queue, and over TCP or several paths.

The pace is worked out once for a run. It used to be worked out for each packet, from what was left of the frame and what was in flight.
`pacing.holdsFor` bounds both, and so shows that each packet would have got the same answer. If it cannot, the run is one packet.
That is why no simulated packet moved: `make same LARGEST=12000` found 222 reports the same, and none different.

What we did not do:

- **A second path beside the feed**, which sends from a small record and tells the feed afterwards. A prototype of that gained 1.09 to 1.12 on the fleet's mix.
  Every rule that stops a feed would have to be written twice. Its gain is from not touching the feed at all, which reports do twenty times a second anyway.
- **One entry in the ledger for a whole frame.** A report gives each packet's fate, and a repair needs each packet's place, so each keeps a slot. Filling those is 0.6% of the profile on the top layer.
- **One pace for a frame only on a busy relay,** with no proof. The busy relay would then have had a rule of its own, for no more gain.

A wrong guess: we expected one header and one call of the shell to gain a point each on the top layer. What is left of them is the copy, and waiting for memory at a frame's first packet.

## Whole frames

A frame is of no use until it is whole, so its end may as well wait on the link as in the relay. The first packet still waits for the pacer, and the whole frame is charged to it. So the mean rate is as before.

The pacer already let a clump go at once if clumps of that size had met under 6 ms of queue. The diff adds a second limit by the same rule, with 20 ms more allowed.
That limit grows by one packet at a time, shrinks when a packet meets more queue, and is zero for a minute after any loss. So a short queue is found at the cost of one packet.
The prototype sent any frame of up to 1.6 times the usual size whole if nothing had lately been lost, and broke `right_layer` in a small crowd.

The second limit applies only if all of these hold:

- The relay is [busy](../../../docs/reference/placement.md#when-the-relays-are-busy). One with time to spare gains nothing, and its packets stay where they were.
- The policy knows or suspects no neighbour, download, policer, short queue or fading, and the layer does not nearly fill the link.
- The frame is no keyframe, no probe is running, and the carrier is UDP.

Without the test for neighbours, 85% of frames on a shared link left whole. With it 8% do, as on an idle relay.
The allowance stops short of a frame's time, and keeps most packets under the 20 ms at which [a relay suspects its own network](../../../docs/guides/bad-relays.md).

With every relay acting as a busy one, the survey's 580 cases on seeds 101 to 110 had a good picture 97.81% of the time, for 97.74 without whole frames (+0.07 ±0.13).
Four cases broke that had held, and three were mended. The four are of four kinds, and none lost over 0.2 points of good picture. We did not trace them.

## Why whole frames are not shipped

With them `TestAZoneLostFromFullRelaysStartsNoCollapse` fails: 323 of 330 viewers have a picture at its end, where it asks for 99%. The other tests of busy and charged relays pass.
These are the viewers with a picture 21 s after the zone is lost, on that test's seed and five more:

| seed | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| paced frames | 330 | 330 | 330 | **310** | 330 | **309** |
| whole frames | **323** | 330 | 330 | 330 | 330 | **304** |

So the fault is there without them, and as often. On seed 1 a survivor sends twelve viewers away 1.2 s after it has taken their last layer, and has caught up a second later. The other survivor carries 170 and sends nobody away.
Both then keep up, but measure 94 to 98% of their time, since a full loop's turns only grow longer. So both refuse the seven who found no place, for as long as we watched.
A loop that keeps up must let such viewers back in, a few at a time. That is to be mended first, and then the diff applied.

## What whole frames cost

- A link whose other traffic has not been noticed carries a burst of up to about 25 ms with each frame.
- A queue that is shorter than a frame loses about one packet a minute, until the policy has found it to be short.

## What is left

With whole frames on thin links, sending is 40% of the profile, of which the kernel and SRTP are 28 points. Reports, reading and waking are the larger part.
Of a viewer's 52 sends a second, 20 are not video: Pongs, acknowledgements, ICE, and its share of a camera's reports.
