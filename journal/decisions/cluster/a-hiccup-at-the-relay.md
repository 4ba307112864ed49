# A hiccup at the relay

## The problem

In [the drill on separate machines](a-zone-lost-on-real-machines.md#the-second-question), the worst 1% had next to no freezes. They were a layer low, on links of 5 to 50 Mbps, for 13 to 67 s.
One part's record showed that all of them were on one relay, and that each fall came in a second in which that machine's network device dropped about 3,800 packets.
Frames grew from 110 to 340 ms old over half a second, and then all was well again. Every estimator had taken that for its own link, and the wait before the next try grew with each such fall.
The lowered viewers then padded five times as much, which probably caused more of the drops.

`degrade` with an `egress` of about half the load, for 500 ms, shows the same in `sim`. It does so whether or not the viewers share an address.

## Options

| | |
|---|---|
| Leave it to [the relay's health](leaving-a-bad-relay.md) | That needs eight networks, and peers with room. After a zone's loss the peers are 90% full, and a drill's machines are all in one /24 |
| Tell the feeds at once to doubt the span, as for a stall | Not built. The first reports have lowered their viewers before enough have come to show whose fault it is, and while it lasts they are right to |
| Shorter waits after a fall | Not built. Those waits keep a link that really varies steady |
| **Afterwards, go on from what was known before** | Chosen. A feed already keeps its proof of 2 s ago, for a viewer who leaves an impaired relay |

The evidence is that, within a second, the Pings to all near peers were lost or waited 20 ms, and so were packets to 60% of the viewers. Addresses do not count.
The peers' paths rule out a link that the viewers share, and the viewers rule out a peer that was late itself.
Layers come back in three waves, half a second apart. Trouble that lasts over 2 s, or that the waves bring back, is a limit: nothing more is given back for a minute.

## What it gains by itself

Two relays with 159 viewers, 90 seats each, and 60 s. One relay's egress falls at 35 s, behind a queue of 40 ms. These are the worst 1%'s good-picture times, on one seed.

| | before | after |
|---|--:|--:|
| for 500 ms, with an address each | 72.8% | 95.4% |
| for 500 ms, all at one address | 75.8% | 95.4% |
| for good, with an address each | 55.5% | 55.5% |
| for good, all at one address | 54.7% | 54.7% |

The longest time under the right layer fell from 14.8 s to 2.8 s. `make same` found 176 reports the same, and none different.

On separate machines, one relay's 177 viewers of upper layers fell to 61, and were all back 2 s later. The worst 1% of three runs went from 66, 80 and 85% to 93, 84 and 81%, with other changes beside it, and other luck with the hosts.

On those machines it also missed two hiccups that each left over 100 viewers low. One lasted about 2 s, and the other came 4 s after an earlier one.
[Allowing 3 s and one relapse](a-hiccup-at-the-relay-longer.diff) passes tests of both kinds in `sim`, and those of bad relays. It is not in the product, since it has not been through `make same` or run on those machines. It costs more changes of layer under a lasting limit: 1.15 a minute for 0.86 with an address each, and 1.04 for 0.67 at one address.

## What is left

- The freeze during the hiccup itself stays.
- Viewers of another relay, which pulls its camera from this one, climb back by themselves. That took up to 6 s.
- A relay with no peer has no evidence, and a stock player has no proof.
- A viewer whose own link falls in the same seconds is given a layer that it cannot carry, and loses it again.
