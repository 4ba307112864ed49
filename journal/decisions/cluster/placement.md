# Viewers go to their camera, not to the emptiest relay

**The problem.** A viewer can be served by any relay. Spreading viewers by load keeps relays even, but then nearly
every camera must cross the backbone to nearly every viewer. Following the camera saves that, and risks hot spots.

Both were built. Placement by load is in commit `cc74b29` (`-ldflags "-X .../internal/relay.trial=load"`), and was removed in
the next. They ran `stampede.yaml` cut to a sixth (50 cameras, 300 viewers, `relay_capacity: 100`, 70 s, kills at 42 and 56 s),
on seeds 1 and 2:

| | by camera | by load |
|---|---|---|
| backbone, as a share of what viewers were sent | 1.6%, 1.4% | 39.8%, 41.6% |
| first frame, median | 675, 662 ms | 848, 859 ms |
| viewers that the two kills froze | 203, 203 | 219, 245 |
| fault to keyframe, median | 1.15, 1.16 s | 1.03, 1.02 s |
| fault to keyframe, p99 | 1.25, 1.24 s | 1.61, 1.63 s |
| good picture, worst 1% | 96.3%, 96.2% | 96.3%, 96.3% |

By camera won on the backbone by 25 times, and was no worse for the picture. By load has the better median failover, which we
had not expected: when only the camera's relay dies, its viewers elsewhere have no lease to wait out. But each viewer depends
on two relays, so more are hit, and the first offer is nearly always redirected.

The full `stampede.yaml` (seed 8) gave 0.56% on the backbone, against a limit of 15%.

## What keeps it even

- **A hot camera spills at a quarter of a relay's capacity.** The other way to make room is to turn away whoever comes last,
  but that is mostly the one viewer of a cold camera, and costs a copy of it each.
- **Seats are kept for the worst one neighbour.** Each standby says whose viewer it is, so a relay knows exactly what a
  neighbour's death would bring it. Keeping the sum would halve the fleet's capacity.
- **The camera's claim names the door**, the relay that its next viewer should go to. A refusal costs three round trips, and a
  2 s join at 140 ms has time for one. Our first client followed any number, and in the fault search some took 2.6 s, going
  round a relay that had just died.
- **A camera follows its viewers** when a fault has left them all elsewhere: [cut-off.md](../failover/cut-off.md).

## What grows with the fleet

Every relay holds one directory entry for each camera, and hears each camera's moves. That is what lets any relay redirect in one
step and list the cameras. Beats slow down as the fleet grows, so a relay hears about 64 a second at any size; but a death is then
noticed later (2.5 beats), and a relay that starts makes every other speak once. Failover waits for none of this.
