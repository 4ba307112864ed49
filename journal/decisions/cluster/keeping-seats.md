# Which seats are kept, and for whom

## Abandoned offers

**The problem.** On real processes, 40 abandoned offers a second took every seat of three relays, and viewers who failed over were dark for 5 to 9 s.
An offer reserves a seat, so that a crowd is counted as it arrives, and the shell waits 10 s for its handshake.

We considered letting a reservation lapse after 2 s, and never letting one take a kept seat. A faster storm defeats the first, and the second leaves no seat to promise to a new standby.
Instead a standby takes its seat from the oldest reservation, and once overdue ones have used up the room, the relay makes none until they stop, much as TCP turns to SYN cookies.
In the same storm the slowest failover took 1.1 s, and no join went unserved, where 174 had. None of the 149 scenarios that we compared changed.

## Standbys

**The problem.** A full relay refused standbys, so while the other zone was full they stayed in their own. And once the other zones *together* had no room, no promise was kept at all,
so viewers hunted for a seat after a fault, at 0.55 s for each full relay.

An offer now says that it is for a standby, and seats are kept for the largest loss that fits: a zone, or else one relay. A viewer is seated or turned away at its first Ping, and not after the old lease has run out.
We also built the simpler design, in which [no standby is refused](keeping-seats-never-refuse.diff) and relays move those that are overbooked. One thin layer, in `sim`:

| Slowest failover, least to most over the seeds | Before | Never refuse | Kept |
|---|--:|--:|--:|
| Six relays of 100 seats, 60% full, lose a zone; 12 seeds | 1.2 to 2.0 s | 0.6 to 2.0 s | 0.6 to 1.3 s |
| `unequal` loses a large relay; 6, 4 and 6 seeds | 2.5 to 2.9 s | 1.2 to 3.2 s | 1.2 to 2.0 s |

With 29 viewers on six relays of eight seats, somebody had no standby in another zone for over 15 s on 7 seeds of 24 before. On the last 30 fresh seeds the longest was 12 s.

Refusals have a price, since a client that has any standby tries only the first relay of its Route. We met it four times.

- A Route's second relay was in the viewer's own zone while the other was full, and the viewer stayed there. That relay is now third.
- To free one viewer we changed the whole camera's standby, and the new one refused as many. Eight viewers of `fleet-zone-dark` stayed in their own zone for good. Each is now sent a Route of its own.
- Such a viewer then missed a move, whose Route was no news to the rest.
- A slow viewer went round three relays that refused it, for 15 s. For that long after a fault, seats are no longer kept for one relay's loss.

## Where a viewer is sent when there is no seat

At a fifth of its size, with one thin layer, a world of three regions lost its largest. Of 336 viewers, 80 were not back in 3 s, and 38 not in 14 s. All copies of a hot camera had the same refuge abroad. A full relay named no other, or one
of the lost region. Clients ignored a name that they already knew, and dialled 15 dead relays first.

| Each adds to the one above | Not back in 3 s | Slowest |
|---|--:|--:|
| A refuge for each copy, referrals within the region, and clients follow them; one seed | 8 | 10.3 s |
| Referrals at random, by free seats, and a relay says at once that it is full; four seeds | 2 to 4 | 9.8 s |
| A race tries all of its Route before the rest; four seeds | 2 to 4 | 5.1 s |

Referrals at first did harm when only a zone was lost: its last beats show room, and the survivors' show none. A viewer of the fleet took 4.2 s. A relay now refers last to the zone that viewers are arriving from, and that seed takes 2.3 s.

At full size, with 3,000 viewers and three layers, nobody went unserved, but 49 took 3 to 4.6 s after the region's loss, and the worst 1% had 85% good picture. They are 110 ms from their camera one way, and stay a layer low. We did not trace that.

## A crowd without zones

The rules for zones work as well with one zone of no name, so they now apply to any camera with 64 viewers that gains over 60 a second. At first the origin still had 287 to 360 offers in a second: viewers that are redirected
insist, and so were not counted until they asked for video, four round trips later. Counted at their offers, it has 200 to 242. This needs first offers to be spread by one name, as it does with zones.

## What the fleet's other violations are

`fleet-zone-dark` breaks `base_flows` and `right_layer` about 160 times, all among its 5,333 vans. We had put that down to the zone. But 1,000 such vans with no fault at all break them 34 times, which is the same rate.
The scenario's thin layer has one packet in a frame, 15 times a second, and the link loses runs of packets, so a run of five is a third of a second of video. With losses that come singly the 1,000 break nothing, and with 300 kbps at 30 frames a second, five.
We left the scenario and the repair as they are.
