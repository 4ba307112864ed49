# A collapse at 159 relays

## The problem

[The target on 159 real relays](../../decisions/speed/where-the-time-goes.md#the-second-table) collapsed 22 s in, before any fault. A relay's direct sessions to its peers fell from 158 to 47 on average, though its loops were only 40 ms behind.

The average hid the cause. Relay by relay, the same records show that a few lost **nearly all their sessions within two seconds**: from 157 to 7, 155 to 4, 154 to 2. Then others did, one after another.
In those seconds relays also dropped datagrams because 8,192 were already waiting for their first loop. So the sessions did not decay. A relay fell silent to all its peers at once.

## The causes that we found

1. **Each tally cost as much as all of them.** Every loop of every relay is a party to a rate group, so 159 relays are up to 1,272 parties. For each tally that it heard, each of a relay's eight loops added up all the tallies twice, while the other loops were held.
2. **Each party answered each newcomer,** and every answer went to all relays. Suspects come and go all the time, so there was always a newcomer.
3. **A relay spoke only once it had heard everything.** The first loop sent beats and acknowledgements when its queue was empty. Under the tallies that queue was never empty, so every peer gave the session up after 2 s.
4. **The peers made it worse.** Each repeated its whole window of 16 segments three times a second, which for 158 peers is 7,600 datagrams a second. Then all dialled at once, and a relay that is late takes handshakes slowly. It was silent again before they had finished.

The simulator charges nothing for messages between relays, which is why it ran the same fleet without trouble.

## What was changed, and what each gains

The first, second, fourth and fifth rows act only among more than 32 parties or peers.

| | Before | After |
|---|--:|--:|
| A tally revises the sums by its own difference. One loop's time among 159 parties; among 1,272 | 4.5 us; 36 us | 0.25 us; 0.35 us |
| A rate group's newcomer is not answered, since it has been following the group. One party's messages as 1,000 others join | 1,001 | 33 |
| The first loop speaks after 50 ms, whatever is waiting. Beats in 5 s of backlog | none | all |
| A timeout repeats two segments, and a session has as long as beats have: 6.2 s among 159. A peer that is silent for 4 s | loses its session | keeps it |
| Rate groups' tallies stay in their region, on direct sessions. Relays that hear one, of the target's 159 | 158 | 26 to 92 |

`make same` found 215 reports the same, and none different. No message has changed, so relays of earlier versions work beside these. They still send their tallies to all regions.
`steadycast_peer_messages_total` now counts what a relay hears by subject.

## It collapsed again

The same job ran once more, at `7666f7ad`, on 256 VMs whose hosts took 18% of the cores. **It collapsed about 26 s in, and 47% of all watching had no picture,** for 40% before. So these causes were real, but they were not all.
That build also has less work in its held loops, and [relays that leave a busy host](../../decisions/cluster/leaving-a-busy-host.md). The relays had `--egress`, and the tunnel a larger MTU.

| For the mean relay | Before, at 20 s | Now, at 20 s | 24 s | 28 s | 32 s | 44 s | 120 s |
|---|--:|--:|--:|--:|--:|--:|--:|
| Direct sessions, of 158 | 155 | 158 | 158 | 158 | 154 | 108 | 80 |
| Sent on them, in MB a second | 0.8, and then 2.4 | 0.4 | 0.5 | 0.7 | 0.8 | 0.6 | 0.5 |
| Segments repeated a second | 250, and then 1,100 | 28 | 34 | 109 | 141 | 111 | 52 |
| Rate groups' tallies heard a second | | 278 | 495 | 569 | 395 | 405 | 225 |
| Beats and rosters heard a second | | 130 | 136 | 119 | 134 | 105 | 92 |
| Share of the time that the loops were held | 33% | 18% | 21% | 29% | 38% | 43% | 48% |
| Viewers with no video | 13 | 11 | 26 | 94 | 126 | 139 | 172 |

Other subjects came to one or two messages a second. The surge of messages is gone, and taking them is now 1% of a relay's CPU. **This time the pictures failed first, and the sessions some seconds later.**

- **The rig is past its limit.** 92 of the 97 machines of clients said that they were too busy, and three fifths of all freezes came while one of them was robbed of its cores. A client that stalls leaves its relay and dials another. Clients gave up 0.85 million offers.
- **A fifth of the relays had left their busy hosts** before any viewer came, and one region was then short of seats. That has since been mended, but not tried at this size.
- **Cameras' reviews are two thirds of the held work,** and routes across zones alone two fifths. Each takes a look at all 159 relays.
- **The first loop's queue still overflowed,** on single relays, which then lost all their sessions as before. They now had only some hundred messages a second to take.
  We think that they could not hold the other loops at all. That needs each of eight locks within 0.1 ms, and on a robbed VM some loop has nearly always lost its core. We did not measure it.

So it is not known whether 159 relays hold together on hosts of their own. The next step would be to acknowledge direct sessions without holding the other loops.

## Not built, or not kept

- **A camera keeps its route across zones for a quarter of a beat,** in fleets of over 64 relays. [That was kept later](a-robbed-relay-shut-itself.md). It would look at the relays a sixth as often among 159.
  In one simulation of 159 relays and 1,800 viewers it saved 9% of all the CPU, but the longest failover of a lost zone grew from 1.5 to 1.8 s. No real run was left to show that it is worth that.
- **One tally for each relay, and not for each loop.** It would be up to eight times fewer. But the parties take turns by their places in one list, so it would change every run with several loops.
- **Cells of a few dozen relays within a region.** That would bound what a relay hears at any size. But a crowd in two cells would hand out its leftovers twice.
- **Keeping tallies regional on NATS.** That needs new subjects, which earlier relays do not follow.

So what a relay hears still grows with its region's loops.
