# A region lost

**The problem.** In `world-small` the worst 1% had 93% good picture on seed 401, against a target of 95%, and 21 failovers took over 3 s, the longest 4.9 s.
A run takes half an hour of CPU, so the causes were traced in two smaller scenarios, with every dial logged.

## Finding a seat

The first is `world-small` at a fifth of its size, with only the region's loss: 336 failovers, which leave the next region four fifths full.
Each camera's clients were sent to the first relay of its order there that had room. No relay knew how many others had chosen the same one, and the relays were sent from 2 to 36 viewers each, with about 28 free seats.
A viewer learnt that it had no seat only when it asked for video, after a whole handshake. That cost 0.9 s each time, and some were turned away three times.

| Seeds 1 and 2 | Turned away after a handshake | Median | 99% | Over 3 s |
|---|--:|--:|--:|--:|
| Before | 55, 62 | 1.78, 1.73 s | 3.42, 3.69 s | 4, 4 |
| Refuges are planned, and a referral is dialled next (seed 1) | 5 | 1.74 s | 2.83 s | 2 |
| And an offer holds a seat | 4, 0 | 1.65, 1.70 s | 2.67, 2.58 s | 1, 0 |
| And the first two dials go together | 1, 4 | 1.53, 1.50 s | 2.40, 2.55 s | 0, 0 |
| The same, with no seat held | 4, 13 | 1.54, 1.51 s | 2.52, 2.64 s | 0, 0 |
| With no seat held, and the camera fetched at the offer (seed 2) | 7 | 1.53 s | 2.65 s | 3 |

- **The plan** (`placement/refuge.go`) lays the region's viewers along one line and the other region's free seats along another. It needs no message, since each relay knows all loads from the beats.
  A camera's viewers on one relay stay together, so a large camera can still overfill its refuge.
- **A held seat** turns that overflow into a refusal at the offer, which costs 0.37 s. A viewer that is only looking for its camera would keep such a seat for as long as it looked, so the seat lapses 500 ms after the session opens.
- **Two dials.** The Route's next relay is in a third zone of the region that has failed, and waiting for it cost everybody 300 ms. When the active line and the standby fall silent together, the refuge is dialled at the same time.
  The price is one more handshake when a viewer's own link stalls, so a client does it only if the Route says `tight`. The table is from before that, and from before the limit below.
- **A second relay abroad** in the Route is for a handshake that loses a packet twice, and waits 3 s. One van did so, and spent that time dialling its dead region. Its gain alone was not measured.

At first all of that applied to any cluster of several regions. That was wrong where seats are plentiful: the hash brings a camera to the relay that has its viewers abroad, and the plan does not.
In `TestCamerasLeaveTheirRegionOnlyWhileItIsDown` a camera therefore had to follow its viewers, and its new relay was killed 2 s later. So the plan and the held seats apply only if a region's viewers would take over half of the next one's free seats.

That run showed a fault which is still there. For 5 s after a move, a client shuns the relay that it has left. In a region of two relays it then stands by in another region, and a failure in those seconds takes it there.

**The freeze in a third region.** With all that, `region-dies` had a violation of a new kind: a viewer in the third region froze for 1 s, just after the lost region came back. We took it for the plan's doing, and held the plan back. That was wrong.
The same viewer freezes for as long, within the same second, without the plan. Its camera is being handed home, the handovers' keyframes raise the pictures' age at its relay from 288 to 346 ms, and nothing can be proved on time. The checker only files it under another heading, by whether the link had just lost a packet.

The plan did act there, because the region that had taken the others' viewers was crowded meanwhile. Those loads are about to move again. So no plan is made while a region is down, or for 15 s after, and `region-dies` has its known misses as before. The loss of a second region in that time is left to the hash.

Keeping seats for a region, as for a zone, was not tried. The seats were there; only the aim was wrong.

## The layer

We expected the slow failovers to be the worst 1%. They were not: 20 of the 21 viewers who broke `right_layer` were WebSockets behind policers.
The second scenario has fifty of those, on 1 to 6 Mbps, whose region is cut off for the last 20 of 65 s. The failover alone leaves 97.6%.

| Good picture, in the mean | Seed 1 | Seed 2 | Seed 3 |
|---|--:|--:|--:|
| Before | 91.6% | 92.8% | 93.8% |
| Parity is held to an eighth, under 0.3% of loss | 93.9% | 94.5% | 94.8% |
| The viewer carries a sounding's bar | 93.8% | 94.3% | 95.1% |
| Both | 95.6% | 95.7% | 95.6% |
| Both, with the plan above, which redraws the luck | 96.6% | 96.6% | 96.1% |
| And parity is held under 1% of loss | 96.7% | 96.9% | 96.3% |

- **Parity overflowed the policer.** The long way loses one packet in 2,000. At that distance the first loss opens subflows, which plan for the usual loss, with parity of half the video or more.
  Its room came from a capacity of 6 to 7 Mbps, which a probe had read through the bucket of a policer of 5. The top layer then broke, and was not tried again for 10 s.
  An eighth fits wherever a layer above the base is allowed. With 0.5% of loss on the long way the limit gains too: 88.1% for 85.7%, on one seed.
  The cause is the same for any far WebSocket behind a policer. The limit applies only abroad, since near lossy links were not surveyed with it.
- **Parity in idle time went past that limit,** since a link behind a policer seems to stand idle. It was a third of the video. With 150 such viewers, the worst 30 went from 92.6, 88.6 and 89.6% to 93.1, 92.1 and 91.7% without it.
- **The next relay did not know of the policer.** It sent the barred layer, or probed for it. At a round trip of 120 ms the losses that followed reset the connection, and the relay after that began again: one viewer had no lasting picture for 11 s.
  The proof now ends with the barred edge, if there is one. Other proofs are as they were, and an older relay reads no further than before.
  That mends `policer-after-a-failover` too, which broke on five seeds of six. Of seeds 1 to 221 one breaks, by a single freeze of 0.35 s on the right layer.

## What is left

`world-small` gave the worst 1% 94.3% on seed 701, with the plan but with parity in idle time. Without that parity it gave 93.9, 95.5 and 95.2% on the fresh seeds 702 to 704, where one or two failovers of 2,550 took over 3 s.
Those runs are from before the rule for a region that is down. Its known misses stand as they were, since its own seed was not run.

- On seed 702 one WebSocket kept too high a layer for 68 s, from the loss of its zone on. The other 29 had 95.8%.
- Most of the rest are cellular viewers whose layer only just fits. For two seconds after its own failover a camera's pictures are late, so they lose a layer, and take 3 to 5 s to regain it.
- At a round trip of 125 ms, a WebSocket's probe passes through a policer's bucket and reads too much, so the viewer climbs and freezes.

A WebSocket whose layer takes 91 to 93% of a thin policer can still keep it for half a minute, with or without a fault ([the sounding](../../bugs/tcp/a-sounding-that-ran-out-of-time.md)). One viewer in fifty did so, on two seeds of three.
