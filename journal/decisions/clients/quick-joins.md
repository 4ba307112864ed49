# Quick joins and hops

**The problem.** At a round trip of 100 ms a first picture took 730 ms: TCP, TLS, the offer, two flights of DTLS, the activation, and then 130 ms to fetch and pace a keyframe.
A hop cost the same. At 200 ms most hops then froze for 360 ms, on a clean link.

## The freeze

After a failover the frames behind the first keyframe wait for the link's first reports, for as long as they have time. How long that is depends on the round trip, which the viewer states.
A standby's has been measured. A hop's session is new, so the viewer stated the 100 ms that stands in for an unmeasured one. At 200 ms the frames were held 100 ms too long, came late, and needed a second keyframe.

A hop from a moving picture now states none, so nothing is held: unlike a failover, it is no sign that the link has fallen. And a session that opens by a false start knows its round trip from the handshake.

## What each change gains

Medians in ms, at 100 ms, in `sim`, on one seed. The freeze is mended in all rows.

| | cold join | hop |
|---|--:|--:|
| nothing else | 732 | 722 |
| the false start alone | 630 | 621 |
| the keyframe asked for ahead, alone | 672 | 657 |
| kept connections alone | 732 | 521 |
| those three (another seed) | 569 | 353 |
| all four but kept connections | 544 | 556 |
| **all four**, with a quicker first keyframe | 544 | 353 |

With real processes and HTTPS, on emulated links and a busy machine, one run each against the same relays, the client of `b42cf987` took 775 and 550 ms, and this one 572 and 371.
So the model had overstated a real hop: Go already kept a connection for 30 s. What is new is that it stays for as long as the viewer goes on hopping.

- **False Start** (RFC 7918). The viewer has verified the relay and has the keys a round trip before the handshake ends, so its activation follows its Finished. It has no stamp to echo,
  and the relay counts the lease from its first ICE check, which is before anything that the viewer can have seen. So no argument about leases or ages changes.
  Pion exports no keys until the handshake is over. Our first form asked it anyway, fell back without a word, and was slower than before, since the keyframe then came a round trip early. The second used a random that lacked four bytes.
  `sim` showed a gain for both. Only the drill did not.
- **The keyframe ahead.** The offer names the layer. The relay times its request by the handshake's round trip, less the camera's. One that is made too early is missed, and the ration then delays the next.
  This is all that a page gains at once, since a browser cannot start falsely: in Chromium a change of camera took 669 to 722 ms with it, and 682 to 911 without, 14 times each.
- **Kept connections.** Only a viewer that has hopped keeps them, to its last six relays, for ten minutes. For every viewer they would be thousands of idle TLS connections on each relay.
  In a large fleet a hop is mostly to a relay that is not among the six, and then takes as long as a cold join.
- **A quicker first keyframe.** An unknown link is paced at 1.5 times the base layer, so five packets took 69 ms.

| First picture, median and worst of 30 | wide | thin, short queue | thin, small policer |
|---|--:|--:|--:|
| as before | 569, 596 | 806, 860 | 666, 938 |
| [900 kbps for all](quick-joins-fast-for-all.diff) | 543, 563 | 921, 1,612 | 764, 1,218 |
| **1 Mbps if TLS took under a round trip and 15 ms** | 543, 563 | 806, 860 | 666, 938 |

## Not built

- **Changing the camera within a session** would take one round trip in a fleet of any size. But each hop would start a pull and then need a handover, and a token's check would move into the relay's state machine.
- **DTLS flights inside the offer and answer** would save one more. The handshake would then no longer prove the viewer's address.
- **Taking every join in `sim` to have a connection open** gives 530 ms with no change to any client.
