# One feed over TCP

**The problem.** A lease says when a relay must stop writing. On UDP that is when it stops sending. On TCP the kernel retransmits for minutes, and
after a cut heals it delivers all that it held. Two relays and a viewer in a network namespace, with nftables cutting the viewer's TCP to one relay and a
packet socket looking on, showed it for the Go viewer and for Chromium: the new relay began after 0.5 to 0.6 s, and the old one's kernel was still
sending after 1.5 to 3.2 s, whether its process was well, paused or dead.

Nothing takes bytes back from a TCP socket but ending the connection. The questions are who ends it, and when.

| | what it does | alone |
|---|---|---|
| `TCP_NOTSENT_LOWAT` | bounds what is unsent, to 8 KiB | We had it. It bounds how much is stale, and not how stale. |
| The viewer closes its end | the next retransmission draws a reset | Players did. That retransmission has left by then, and in a cut no reset comes back. |
| `SO_LINGER` of 0 | closing discards what is held, also when the process dies | Needs a close. |
| A timer at the lease's end | resets, if the kernel's count of unacknowledged bytes reaches back into video | Exact, but a paused relay has no timers. |
| `TCP_USER_TIMEOUT` | the kernel gives up by itself | It counts from the first retransmission timeout, so it is only as exact as our guess at when that was. |

We use the last three together (`transport/tcp/expiry.go`), and only where there is a lease. A lease that lapses with all its video acknowledged, as when a page has
stopped, leaves the connection alone. In a handover the old relay waits until its last packet has left before it tells the new one to start.

**Bonds cannot be kept on TCP.** A [bond](../failover/lease.md) lets the standby start about 250 ms after the old relay was last heard. A retransmission timeout is
at least 200 ms, so to honour that would be to break the connection at every timeout. A feed on TCP therefore pledges nothing, and its viewer waits out the lease.

**A wrong guess.** We first allowed two round trips for the tail loss probe that comes before the first timeout (`6252019`). But each new write puts the
probe off, by up to a whole timeout. At 40 ms a paused relay's second retransmission left 935 ms after the cut, which only the wait for a keyframe made harmless.
With a timeout allowed for (`1e421f6`) it was 459 ms.

**Another.** The timeout then still allowed a second retransmission at round trips under about 25 ms, where it just fitted if the write came as the lease began.
But an idle subflow is first written to when the others have stalled, 50 to 100 ms later, and the kernel's timers ran 7% late. In 6 of 14 runs on loopback such a
subflow sent again 894 to 932 ms after the cut, and the new relay began after 909 to 1,211. That overlap failed a test now and then. No second retransmission is allowed now.

## What the wire shows

Milliseconds from the cut to the old relay's last segment, and to the new one's first. One run each, on loopback:

| | Go viewer, before | now | Chromium, before | now |
|---|--:|--:|--:|--:|
| cut | 1,500; 588 | 263; 915 | 3,249; 614 | 234; 1,171 |
| cut, then paused | 3,190; 582 | 265; 988 | 2,073; 566 | 330; 1,212 |
| cut, then killed | 3,122; 587 | 54; 987 | 1,540; 490 | 89; 1,188 |

With delay added by a TUN device, the Go viewer, and the relay paused 100 and 250 ms after the cut:

| round trip | 0 | 40 | 100 | 200 | 300 | 400 |
|---|--:|--:|--:|--:|--:|--:|
| old relay's last | 640, 648 | 459, 370 | 586, 530 | 738, 1,147 | 911, 1,002 | 1,101, 1,289 |
| new relay's first | 1,067, 1,070 | 1,069, 1,068 | 1,080, 1,059 | 1,209, 1,209 | 1,239, 1,240 | 1,488, 1,469 |

## What it costs

The longest gap in the picture, in ms, on a host that was far too busy. Signalling had no delay, which flatters a viewer that must dial again.

| at 40 ms, one run each | Go viewer, before | now | Chromium, before | now |
|---|--:|--:|--:|--:|
| its relay is cut off | 494 | 928 | 631 | 1,187 |
| paused | 291 | 923 | 812 | 1,515 |
| killed | 291 | 292 | 982 | 1,415 |

That is the bond's 550 ms. And an outage of the viewer's own link that outlasts the first retransmission now breaks its connection, so it
comes back on its standby or a new session. At 100 ms, three runs before and two now:

| outage | Go viewer, before | now | Chromium, before | now |
|---|--:|--:|--:|--:|
| 300 | 583, 639, 926 | 585, 1,116 | 820, 1,311, 1,369 | 1,653, 1,688 |
| 500 | 904, 1,092, 1,183 | 1,132, 1,294 | 920, 1,113, 2,478 | 1,233, 2,288 |
| 1,000 | 1,415, 1,537, 1,875 | 1,943, 2,509 | 1,598, 1,801, 2,308 | 2,473, 2,762 |
| 2,000 | 2,853, 2,909, 3,216 | 2,371, 3,903 | 2,709, 3,094, 3,431 | 3,052, 3,515 |

So 0.1 to 0.7 s more in the mean, and less than we feared, since TCP's own backing off was already most of the wait. Random loss of 1% and 2% broke no
connection in six runs of 50 s at 40 and 100 ms. At 200 ms and 2% it broke one or two a run, where the picture was frozen for 42% of the time before, and 37% and 50% now.

## Behind a proxy

In a drill, five WebSocket viewers froze for 384 to 764 ms, 1 to 3 s after a one-way cut had healed, and `sim` could not be made to show it. The record had their new relay sending steadily throughout.
A drill's relay talks to the drill, as to a proxy. That had acknowledged the three quarters of a second of video which the old relay wrote into the cut, so at the lease's end there seemed nothing to take back.
When the cut healed, it all crossed the viewer's link at once. A relay behind a proxy that ends TLS is in just that place.

| | |
|---|---|
| Stop writing when reports are overdue | One lost report holds up those behind it for a round trip, so a limit that is short enough to help would freeze lossy viewers. Not tried |
| The viewer resets its end | A page cannot. Not tried |
| Reset at every lapse | A page that has stopped, or a relay that was paused, would lose a connection that holds nothing. Not tried |
| **Reset if the lease lapses behind a proxy, and is not renewed in two round trips and 200 ms** | Chosen |

A proxy shows as a connection whose own round trip is under half the viewer's. `lab/drill/testdata/healed-behind-a-proxy.yaml` had 3 and 9 freezes before, on seeds 101 and 102, and none on those and 103 since.
Four later drills, on seeds 12 to 15, had no gap over 200 ms after any of their eight cuts. Three ran the new layer policy, and two cut the other direction.
It helps only where the proxy passes the reset on, as the drill's does; we have tried no other. And behind one, a page that stops for over a second must now go to its standby.

## What remains

- A relay that is **cut off and paused** cannot prevent the first retransmission, of one segment. It is late if two retransmission timeouts outlast the lease: at round trips
  of about 400 ms, or less with much jitter. If the cut heals just then and the viewer has not closed its end, the rest follows.
- In a **handover**, a segment that was lost is retransmitted after the new relay has begun, until the viewer closes the old session. None of 18 drains showed it, six of them at 2% loss. The simulator since has, and it is [mostly mended](websocket.md#a-handover).
- A session that **moves from UDP to TCP** keeps the pledge that it has given, for under a second.
- A **proxy** that ends TCP acknowledges for the viewer, and holds what it holds, [unless it passes a reset on](#behind-a-proxy).
- **macOS** has the timer and the linger. Its timeout, `TCP_RXT_CONNDROPTIME`, is in whole seconds, so a relay that is cut off and paused retransmits for a second or two.
  Nor does it say what is unsent, so a handover waits only for our own queue. That code compiles, and has not been run.

In none of these is the old relay's frame shown: the viewer takes only its newest epoch.
