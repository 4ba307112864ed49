# Places in the lab, and figures that excuse nothing

## The problem

The lab had one place. Work on zones, edges and second modems could not be judged: a patch that only added
distances to `sim` had to print raw figures of its own, since the checker took every distance for the system's fault.
And on cellular links the score leaves out a third of the time, which is where most freezes are.

## Figures

`all_time` is pooled over viewers' time, and not a mean over viewers, so that the parts of a drill add up exactly.
Counted time is now defined as watching less seven causes, so the causes always sum to `excluded`.

The survey's gate has 20 new limits, derived as the others were. Over all 580 cases: no picture for 0.94%, 1,451 kbps, and 25.1% on the top layer.
It showed at once that `links` has 0.168 viewers a case who never get a frame. The other populations have none.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where an edge's link runs in `sim` | On an island of its own, with routes that lead from island to island. Clients, relays and the bus share its queue | On its viewers' island, as in the first patch. That needs a viewer aboard, gives outsiders a copy each, and lets the bus pass unqueued |
| The best route | Try each with up to two further regions, and rank by feasibility, then target, then length | The shortest by delay alone. It would excuse a thin or broken distance that has a way round |
| An edge's link in the checker | Part of the camera's uplink, divided among the cameras watched across it. With no relay inside, a queue shared by viewers | One rule for both. One copy for each camera is impossible with nobody aboard to copy it |
| A zone's fault in the record | A line for each relay, with the zone as a last field. The checker joins them | One line. Real relays wake and finish draining at different times, which `fresh` and `one_feed` need |
| `paths` | Run on the first, say so, and judge by all | Refusing would leave no figure to improve on |
| `deadline` | Refused | Run as a live viewer, it would pass a check that it never faced |

The options on the right were reasoned about, and not built.

## Against the first patch

One seed each. Relays are not told their place, so these are the figures to beat.

| Scenario | The first patch | Now |
|---|---|---|
| `regions`: local viewers never served, of 288 | 70 to 93 | 67 |
| their time on the top layer | 53 to 57% | 58% |
| between regions | 658 to 736 Mbps | 705 |
| `region-dies`: back in 3 s | 63% | 42 breaches of `failover` in 111 failovers |
| `zone-dies`: the slowest | 3.3 to 3.8 s | 3.6 s; 3 breaches in 380 |
| `office-edge-nat` | 90% on the base layer | 363 kbps; all 400 break `right_layer` |
| `vessel-plain` | middle for all | 1,202 kbps; no promise breaks |

In `vessel-geo` the checker holds those ashore feasible, since a keyframe needs under 400 ms one way. They get nothing, so `base_flows` breaks.

## What failed

- Routes noted their moments of change before the edges' links were divided. The first viewer to join `vessel-plain` kept the target of an empty link, and was falsely found too low for 40 s.
- Ranking infeasible routes among themselves hid outages: during one, the "best" route was a detour of 500 ms, so nothing was ever down, and the picture was owed the instant that the link came back. An infeasible detour now counts as no route.
- Refusing every unknown region also refused an office that is named only so that its bytes are counted. That is allowed where no distance or edge could be missed by a misspelling.

## Open

A drill has one NATS server, so the far side of a split has none, while in `sim` each side keeps its own.
A split of one zone excuses nothing, even for clients whom it cuts off. The checker does not count a viewer's TCP connections.
