# What still keeps viewers dark or far away, and what was tried

None of these changes is in. Figures are from simulation, unless it says otherwise.

## A failover at a round trip of 400 ms

An independent check saw one take 7.2 s, with `--max-asymmetry 2`. We had it again on real processes, with twelve viewers at 300 to 440 ms and ten faults.

In the worst cases the first picture came after 1.2 to 1.6 s. The camera then took 7 s to follow its viewers, and meanwhile came by way of a pull. About 5 s in, a keyframe was not shown, and nor were the next few, for 2 s.
The relay went on sending all the while, and the frames that were shown had no time to spare, so we take it that those keyframes were just late. [The trial of a resumed layer](bug-47-far-failover.md) is over after 3 s, and it then takes four.
The new relay also takes the path for untried, and sends up to twice the video's rate of parity.

| One run each, on real processes | Over 3 s | Slowest |
|---|--:|--:|
| As it is | 4 of 73 | 7.3 s |
| The viewer's proof says that its path has lost nothing, so there is no parity | 1 of 78 | 3.4 s |
| That, and the new relay starts from the viewer's round trip | 2 of 73 | 7.4 s |
| As it is, with most faults a cut of the viewers, on overloaded cores | 30 of 149 | 8.0 s |
| Likewise, with no parity and a trial of 10 s | 23 of 153 | 6.4 s |

In simulation neither of the first two changes moved the slowest of 384 failovers from 3.3 s. So no gain stands out from chance. [Starting a layer lower](a-failover-that-needs-a-credit.md) did better, and is in.

## A cut that spreads to the viewers

A second viewer begins to wait beyond a cut, and the first is cut off from its standby a little later. Six seeds for each time:

| | The first is stranded by a cut after | The second waits |
|---|--:|--:|
| As it is | 1.5 s or more | 2.2 s |
| Only the last roll call counts | the same | 2.2 s |
| The camera may come back with no rest | the same | 2.2 s |
| It goes only after a second of pleas | 1.8 to 2.1 s or more | 3.0 s |
| The publisher sends to both relays | never | up to 11 s |

Once both cuts are there, each side has a viewer, and one relay can serve only one. So nothing but the last can mend it. That doubles the camera's uplink, and both relays claim the name.
Nor does it end: the relay that pleaded has the camera, and stops looking for it. A minute after the cut had healed, both still had it.

**Can pleas send a camera to and fro,** since its rest is forgotten after 10 s? Under 80 random mixtures of lasting cuts, dead proxies and confined viewers, it moved at most once in two minutes.

## A far viewer's wait for a displaced publisher

Of its 2.3 s, 1.5 are the silence that tells a stopped publisher from one that is failing over. With 1.15 s, the first twelve seeds of its test held, and on the thirteenth a viewer was dark for 3.8 s.

## A crowd of Go clients with one list

A client cannot know before its first offer whether it is one of a crowd, so we tried sending each to any relay. Five hundred viewers of one camera joined no sooner: 505 ms at the median, for 516.
A hundred viewers of twenty cameras took 734 ms, for 503, and the slowest 1.5 s, for 1.0, since eleven in twelve are sent on. No promise broke either way.

## A delayed picture's failover

At a round trip of 600 ms, one lost relay stops it for 2.2 s. A second loss 5 s later, when few have a standby again, stops it for 4.2 s at the median and 6.1 s at most.
To show the first keyframe with no time in hand for repairs cut the first to 0.16 s, though 4 of 36 then stopped for up to 0.6 s. It did nothing for the second, which is the time of a handshake.

## Viewers who join abroad

Six who joined while their region was dead or paused were still abroad 50 s after it was back. We had them name a relay that they were given as their home, and they stayed too: a name with health checks had given them only the far region's.
They would have to time relays of every region. Those whose region was only cut off from them did come home.

A camera that restarts abroad could keep its home, from the claim of the run before. No test of regions failed with that. But a claim does not say whether the new run is the same camera or a namesake that belongs where it is, which would be sent away.

To keep seats for the loss of one of two regions is to leave half of them empty, which `--capacity` can already do.

## An edge whose relays both fail

Nothing was tried. Those on site have tokens that the cluster refuses, so that an edge never sees one that opens the cluster. No fallback can work without undoing that.
