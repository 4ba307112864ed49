# Leaving a bad relay

## The problem

Clients left a relay only when it fell silent. Three real relays, a fifth busy, showed what that costs when one of them, with 42 viewers, is merely bad:

| Fault | Its viewers |
|---|---|
| 10% loss each way | all stayed, and 39 were still bad after 45 s |
| its 28 Mbps held to 20 | all stayed, and 10 to 14 were low to the end |
| cut for 0.4 s in every 2.4 | all left, and up to 12 went back and froze at nearly every flap |

The relay blamed its viewers' links or its cameras' uplinks, and `/readyz` passed.

## Who decides

| Option | |
|---|---|
| Each viewer compares its relay with its standby | Not built. A standby is pinged once a second, so 5% loss takes minutes to show, and a throttle never does. Older clients would gain nothing, and the operator would not be told |
| The relay goes by its Pings to its peers | Not enough. They cross neither its way to the Internet nor, being small, a policer's limit. They are kept as supporting evidence |
| **The relay counts its clients' networks, and compares itself with its peers** | Chosen. It already has a report of every packet |

Peers add their figures to their heartbeats only while some relay suspects itself, so a cluster that is well sends the same bytes as before.

Clients are handed on by the moves that rebalancing uses. A drain would have been simpler, but it sends clients wherever they stand by, whether that relay is well or not, and cannot be taken back.

## What each part gains

In `sim`, with three relays and 96 viewers, on one seed: the seconds until everybody had a good picture for good.

| | 10% loss | 20% | 10% inbound | 10%, two loops | throttled |
|---|---|---|---|---|---|
| Finding the fault and moving | 15 | 13 | 21 | 17 | 10 to 11 |
| And forgetting what the bad relay taught | 7 | 11 | 7 | 9 | 8 to 10 |

**Forgetting** is two changes, which were not run apart. Everybody had left within 8 s, but a camera that had shed layers for the relay's losses waited 10 s more to try them again,
and viewers took the bad relay's estimate of their links with them. Now a Route says `impaired`, and the publisher resumes what it carried. The relay gives each viewer the proof that it had before the trouble.

**Counting the wake of a loss.** The first real run with a shaper was missed. Viewers lost packets for 1.5 s, 11 of them gave up a layer, and the loss stopped. Those 11 were low to the end.
Now a short loss counts if three networks are still lower 4 s after it began. In the next run all had left, and nobody was low after 10 s.

**Taking turns for standbys.** At half load, the first real run with 10% loss brought the other two relays 280 offers in four seconds. Both saturated, 14 bystanders froze, and viewers were low for 25 s.
Evacuated clients now take turns as after a fault, and a busy relay moves its standbys off the bad one over 10 s. The next run had no bystander frozen.

## What keeps it from spreading

- **A path must have been clean on this relay.** If a carrier's viewers are all on one relay, that relay cannot tell whose the loss is. Without this rule the relay that takes them in would blame itself next.
  A relay that has been impaired lately, or whose Pings are lost too, counts every path. Otherwise it could not find a fault that is still there when it returns.
- **Only peers that are well are compared with.** Counting the suspects too, a whole lossy zone of two would be only twice as bad as the rest, and would stay.
- **Relays in trouble divide the spare seats** by their viewers, since all hear the same reports.
- **An outage counts only against a peer that ran steadily through it.** A relay whose two peers stall together is cut off just the same.

## Wrong guesses

- **That an impaired relay should refuse standbys.** In a cluster of two, nobody would have had one. Routes already put that relay last.
- **That `--egress` needed its own refusal and its own room.** Rebalancing goes by free seats, and would have sent viewers back. The limit now lowers the relay's seats, which every rule already heeds.
  The relay then looked full beside its `--capacity`, and was emptied altogether. So loads are now shares of the seats that a relay really has.
- **That evacuees should leave a peer at 80% of its CPU.** At 55% load that is room for 50 of the 55 who come. They may take it to 90%, as viewers with nowhere else to go may.

- **That a relay short of CPU should hand over only a few at a time.** Handovers cost it CPU, and when all begin at once its viewers freeze: 118 of 120 in a real run.
  [A trial](leaving-a-bad-relay.diff) began with 12 and doubled. In `sim`, 80 of 92 still froze, for 92, and all were good after 10 s, for 8. It was not kept.

## Runs

Each figure is the seconds until everybody had a good picture for good. The target is 15. No frame was wrong or late in any real run. The machine's other cores were saturated throughout.

Three real relays with 42 viewers on the bad one, a fifth busy, on the rig that first showed the problem. It counts whole seconds.

| Fault | | Left on the bad relay |
|---|---|---|
| 5%, 10% and 20% loss | 13, 9, 9 | none |
| shaped, and policed, to 20 Mbps | 8, 9 | none |
| cut for 3 s in 9, 1 s in 4, 0.4 s in 2.4 | 2, 10, 7 | none. In the last two, 12 of the other relays' 78 viewers froze, for up to 0.9 s |
| 10% loss, with one peer of `5e48cfb0` | **never** | 18. The only peer that gave its word was full, so the bad relay stayed ready |

Before the last changes, the same rig gave: shaped, **never** and then under 10; policed, 10; 20% loss, under 10.

With about 120 viewers on the bad relay, at half load. The last column's cuts and losses of CPU were run before clients took turns.

| Fault | That rig | `make test-peak` |
|---|---|---|
| 10% loss | 9 | 14.1, and **25** before clients took turns |
| 20% loss | | 10.7 |
| shaped to 50 Mbps | | 7.6 |
| policed to 50 Mbps | | **23.2**. All were good at 7 s. A peer that had been 63% busy then saturated, and lowered 45 viewers |
| cut for 0.4 s in 2.4 | | 6.0 |
| 60% and 80% of its CPU lost | 10, 2 | 9.8, 2.2 |
| 20% and 40% of its CPU lost | nobody was lowered, and nobody moved | |

In `sim`, on three fresh seeds (`STEADYCAST_SALT` 11 to 13):

| Fault | | Fault | |
|---|---|---|---|
| 5% loss | 9, 8, 9 | shaped | 8, 8, 9 |
| 10% | 9, 8, 7 | shaped, with a queue of 500 ms | 10, 11, 7 |
| 20% | 9, 9, 9 | policed | 9, 8, 8 |
| 10% toward viewers only | 6, 6, 6 | starved, and worse | 7, 5, 7 and 2, 2, 3 |
| 10% inbound only | 10, 9, 9 | flaps and stalls | 0.6 at most |
| 10% on a zone of three relays | 10, 9, 10 | 10% with 330 viewers, on charged relays | 10, 9, 11 |

No relay blamed itself in any of the eleven cases of shared trouble. One seed showed a bug: a relay that had stopped evacuating, since a peer had died, still hung up on a viewer. That is mended.

`make same` found 176 reports the same and none different, before the changes for `--egress` and for taking turns. The survey's 190 cases of links gave the same figures with and without the whole change.
Its other 390 cases stayed within their limits, and were not compared one by one.

## A crowd passed for a bad relay

In `restart-in-a-crowd`, 29 viewers with unrelated addresses overfill one fair queue. Most are on one relay, and only those on the top layer lose packets, so the peers' viewers looked well.
On three of seven seeds that relay declared itself impaired, and moved the crowd just as it was finding itself.

| Tried | |
|---|---|
| A rate group with members on other relays counts as one network | Still three of seven. The crowd is not in a group yet, or not on other relays |
| **Viewers who suspect neighbours count as one network, while the paths to peers are clean** | No relay suspected itself on those seeds |

The price is that a throttle which holds back only the viewers' traffic may pass for a crowd's link. Those viewers then get lower layers, and are not moved.
