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

## Freezes in a move

We counted every freeze within 2 s of a handover, and found two causes.

- **Parity flooded a thin link.** The next relay knew the link's losses but not its limit, and took it to have 600 kbps to spare. The queue made Pings late, the viewer dialled others, and their handshakes made it worse.
  After a handover on the base layer, parity now keeps to the capacity that was proved. In 3,592 handovers on lossy links of 500 to 600 kbps, 44 freezes became 23, and those that began in the second after one, 25 became 6. We worked on those seeds.
- **A camera and its viewers crossed.** It followed them to one relay while a move brought them to the other, and they froze for 0.8 s. Each now waits for the other.

On real machines, handing over 110 viewers at once took a relay from 2.4 to 3.8 of its four cores, and their picture stopped. A move for load is now limited by the CPU to spare. We have not run that there again.

## Part of a crowd

On a fresh seed `scale-out` ended 31 points from the mean, and with one thin layer two seeds of eight ended over 15. No camera's viewers fitted on another relay together. A relay can now move some of them,
and those eight end within 12. It takes those who already stand by on the target, since others may be refused there.

## One mechanism

A drain is now a move of every camera that has no target and is never given up. The two share their start and their test of being over. That also mended a move whose target had filled meanwhile:
its viewers go to their next standby, as in a drain, where they waited 25 s.

## Not done

A camera that follows its viewers or answers a plea still leaves in its own way.
