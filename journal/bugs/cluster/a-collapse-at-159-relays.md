# A collapse at 159 relays

## The problem

[The target on 159 real relays](../../decisions/speed/where-the-time-goes.md#the-second-table) collapsed 22 s in, before any fault. A relay's direct sessions to its peers fell from 158 to 47 on average, though its loops were only 40 ms behind.

The average hid the cause. Relay by relay, the same records show that a few lost **nearly all their sessions within two seconds**: from 157 to 7, 155 to 4, 154 to 2. Then others did, one after another.
In those seconds relays also dropped datagrams because 8,192 were already waiting for their first loop. So the sessions did not decay. A relay fell silent to all its peers at once.

## The causes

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
`steadycast_peer_messages_total` now counts what a relay hears by subject. [The real runs](../../decisions/cluster/the-whole-fleet.md) have those counts, and what all five changes gained together.

## Not built

- **One tally for each relay, and not for each loop.** It would be up to eight times fewer. But the parties take turns by their places in one list, so it would change every run with several loops.
- **Cells of a few dozen relays within a region.** That would bound what a relay hears at any size. But a crowd in two cells would hand out its leftovers twice.
- **Keeping tallies regional on NATS.** That needs new subjects, which earlier relays do not follow.

So what a relay hears still grows with its region's loops.
