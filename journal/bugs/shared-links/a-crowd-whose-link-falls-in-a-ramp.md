# A crowd whose link was halved in a ramp had no picture for over 2 s

Found by the check on real processes, once, by 2.03 s. It takes a fall at a certain moment of a ramp. Aimed there, the simulator shows up to 2.1 s.

**Two causes.**

- For a second after a ramp has filled the link, its queue and losses are put down to the ramp. A link that fell just then was not noticed until that second was over.
  The layer was then kept for most of another, as if the queue could hold what it was short of.
- If it fell as the ramp began, the crowd stepped down in time. But the ramp's queue was measured against that of the overload, so it read far too high. All climbed back, and froze again.

**The fixes.**

- Video that is still being lost half a second after the link filled, beyond chance, ends the excuse. If the losses are heavy the layer is then left at once (`share/overflow.go`). That is not so behind a policer.
- Nobody climbs by a ramp in which, or just before which, most of their relay's members lost a layer. The next ramp decides.

Both scenarios broke before, and now hold on seeds 1 to 20. On real processes, in one halving that was not aimed, every picture was back in 1.6 s.

**Cost.** After a dip that takes a layer from most of a crowd during a ramp, they climb back a ramp later: 5 s, or 9 s without NATS.

**Tests.** `crowd-halved-in-a-ramp` and `crowd-halved-before-a-ramp`, in `regressions`.
