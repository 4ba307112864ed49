# Moving one camera

**The problem.** Nothing moved load back. Four relays added to eight had no viewer 75 s later, nor had a region that returned. After a restart of all relays,
pulls stayed at 57 to 61% of what viewers were sent. The weighted hash alone left the relays of `scenarios/zones/unequal.yaml` between 1% and 79% full, since cameras differ in their audiences.

**What was built.** A move is a drain of one camera, and needs nothing new of clients. The Route first puts the target first. When the publisher and every viewer stand by there,
it says `leaving`. A relay that only pulls the camera can do the same with its viewers, which is what undoes a restart's pulls: in `all-restart` they fell from 456 to 15 within 85 s.
Unlike a drain, a move can be given up, so it never forces a publisher out.

Each relay decides alone, from the loads in its peers' beats. A move for load must lower the sum of squared distances from the mean, so moves end. Relays look at random times and try targets in random order,
and each makes one such move at a time. About one move in ten is given up, mostly because the target refuses some standbys while others are arriving too. That costs 8 s, and no picture.

A camera's home is in its claim, and each relay that takes it over copies that from the claim before. Asking the publisher would outlast a restart of the whole world, but would need new publishers.

## What we got wrong

- We began after 10 s of calm. Viewers who had just lost a zone were then moved, and briefly had no standby, 15 s after the fault. It is now 15 s.
- We blamed moves for the far viewers of `regions` who stay a layer low. Leaving their cameras alone took the worst 1% from 78.5% to 88.2% on one seed, and made no difference on two others (97.0% to 96.5%, 77.0% to 76.5%).
  The rule stays, since a handover does take a far viewer down a layer by design. Its cost is that a relay there can stay 23 points from the mean.
- We moved viewers who had only just joined. In `zone-dark` one was moved after 4 s, while its link was being measured, and had the base layer for 12 s. It was then taken for one of a crowd, on a link of its own,
  and stayed a layer low. Such cameras now wait. We did not establish that the move caused the false crowd.
- A move within one zone that was given up could leave viewers standing by in that zone for good, if their old standby then refused them. The relay now chooses another for them.

## Not done

A drain still has its own rules for when it is over, and a camera that follows its viewers or answers a plea still leaves in its own way. Those run without zones too, where nothing was to change.
