# Several loops in one relay

[Loops behind one port](loops-behind-one-port.md) have since replaced this.

**The problem.** One relay was to carry 3,000 viewers of the top layer on eight cores, and [its one loop](forwarding-cost.md#the-loop-is-the-limit)
is full at about 900. In a profile at 700 viewers the loop took 0.41 of a core, writes aside: 0.15 reading and decrypting, 0.05 on cameras,
0.07 on reports and 0.13 forwarding. At 3,000 that is 1.75 loops, where one should not pass 0.72.

**The outcome.** `--loops` at first doubled what eight cores carry, to 2,000. [Mending what broke there](a-crowded-relay.md) took them to between 2,600 and 2,980,
and to 2,000 on one camera. **3,000 on eight cores is still a miss, and so is a flat cost.**

## The options

Only the last was built. The others were judged from the profile.

| option | why not |
|---|---|
| Read and decrypt on other threads | It leaves 1.1 loops, and what has arrived is no longer all read before a timer fires. |
| Run feeds in parallel between barriers | One thread that is descheduled holds up everybody, twice a millisecond. |
| Shards, with seats and presence behind a lock | The simulator would never run the locks. |
| Several relays in a process, each a member of the cluster | A standby, an heir or a guarantor could be a sibling, which dies with it. |
| **Planes**: hash each camera to a loop, the same on every relay | |

The loops of one number are a cluster of the old kind, with subjects of their own on the bus, and with every member on another machine.
So the rules for failures stand as they are, and the simulator, which runs one plane, still speaks for them. Every session names a camera,
so the HTTP handler picks the loop, and no packet passes between two, unless a relay that is alone spills a camera.

Three things are shared. **Seats** are counted over all loops, since an even split would refuse a failover on one while another had room.
**A site's tally** goes to all planes, with each loop as a party of its own. And so are **the cores**: each loop tells the others what it expects to use.

The price is that all relays must agree on the number, and that each loop has its own port, announcements and sessions to neighbours.
To notice disagreement, a relay subscribes to where one with any other number would announce itself. Announcing the number instead would have
cost messages in every cluster that agrees.

## What the bench showed at first

Every run from then is here, on an idle 32-core EPYC VM, with the relay pinned to the cores shown and the clients on the rest. Each was measured
for 10 s. Those at `4a7e8f7` and `48d4242` settled
for only 15 s. Only the rows that say "held" count.

| commit | offered | loops | cores | ramp | let in | top layer's frames | cores used | promises |
|---|---|---|---|---|---|---|---|---|
| `d6802c2` | 3,000 | 5 | 8 | 20 s | 2,993 | 30% | 5.1 | `right_layer` 2,102 |
| | 3,000 | 8 | 8 | 20 s | 3,000 | 51% | 6.3 | `right_layer` 1,461 |
| | 6,000 | 5 | 8 | 25 s | 4,086 | 8% | 6.7 | `right_layer` 3,777 |
| `4a7e8f7` | 3,000 | 5 | 8 | 45 s | 2,333 | 90% | 6.2 | `right_layer` 290 |
| | 3,000 | 6 | 8, and told of 20 | 30 s | 2,987 | 76% | 7.0 | `right_layer` 485 |
| | 3,000 | 6 | 12 | 30 s | 3,000 | 100% | 6.6 | held |
| `48d4242` | 3,000 | 6 | 8, and told of 16 | 40 s | 2,981 | 95% | 7.3 | `right_layer` 120 |
| | 3,000 | 8 | 8 | 40 s | 2,175 | 100% | 5.6 | held |
| | 6,000 | 5 | 8 | 30 s | 2,604 | 58% | 5.1 | `right_layer` 1,112 |
| `8c9bfc3` | 4,400 | 5 | 8 | 25 s | 1,954 | 100% | 4.5 | held |
| | 2,000 | 4 | 8 | 30 s | 1,954 | 100% | 4.0 | held |
| | 3,000 | 6 | 12 | 40 s | 2,754 | 100% | 6.8 | `base_flows` 28; the VM's CPUs waited 18 s for their host |
| | 3,000 | 6 | 12 | 40 s | 2,968 | 100% | 6.3 | `base_flows` 3, `right_layer` 1: gaps such as 230 ms |
| | 2,700, then 300 in a second | 6 | 12 | 35 s | 2,983 | 100% | 7.9 | held |

**We had guessed 5.4 cores for 3,000**, from the cost at 700. It is 6.3 to 7.9, and a collection takes a quarter of the cores while it runs:
most of the relay's stalls came in the seconds in which one did.

**We had thought only of the steady cost, and the limit was the climb.** A viewer is sent about 1.5 MB of padding, a packet at a time, on
its way to the top layer. Its own trains wait for a quota, but bids go on the beat, all together. With up to about 450 climbing, they got
there in a few seconds. With 1,000, hardly any did, though cores were idle on average. We take it that their bids left late, failed together and
were made again together. That was only [part of it](a-crowded-relay.md#climbs-lost-their-turn).

- `4a7e8f7` told each loop's admission of the share of all cores in use, if that was above its own.
- `8c9bfc3` set 0.005 of a core aside for each newcomer, in place of 0.0013. That cured the overload, and held eight cores to 2,000. Both have since been replaced.
- `48d4242` mends something found by reading: a feed was told only of the relay's newest late write, and put the others down to its link.
  We did not measure what that alone gained.

## One camera

A camera was on one loop, so this did nothing for it. Offered 2,000 (`d6802c2`), a relay let in 1,385, and `right_layer` broke 132 times. Offered
1,200 (`8c9bfc3`), it broke 109 times. [Both are mended](a-crowded-relay.md#one-loop-cannot-carry-2000).
