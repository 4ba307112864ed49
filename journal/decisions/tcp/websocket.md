# Video on a WebSocket

**The problem.** A hotel that lets out only TCP 443 got "Connecting" for ever. ICE-TCP needs a port of its own, is not TLS, and passes no proxy. Where it did get through,
a relay whose host ran BBR froze and changed layer every few seconds on a clean link.

## The carrier

TURN over TLS would have kept WebRTC end to end. But it needs a second name or address to share port 443, and pays for TCP, TLS, an allocation, ICE and DTLS in turn.
Our viewer asks only for datagrams, so each is one message on a WebSocket, with fixed terms and no handshake of its own. That is three round trips to an open session, where UDP takes six.
We did not build TURN.

Both kinds of TCP share one link in `transport`, and so [the lease's reset](one-feed-over-tcp.md). That needs to know where in the kernel's bytes the last video ends, so bytes are counted beneath TLS.

The Go client tries UDP, and after about 200 ms and a round trip a WebSocket beside it. Milliseconds to its first picture, three runs each, without TLS:

| round trip | UDP is open | UDP is blocked | told to use a WebSocket |
|---|--:|--:|--:|
| 40 ms | 401, 354, 357 | 758, 782, 816 | 195, 203, 400 |
| 150 ms | 1,062, 1,048, 1,050 | 1,252, 1,387, 1,205 | 804, 787, 797 |

## The kernel's congestion control

Good picture in per cent, and in brackets the frozen share, with Linux's own TCP across emulated links (`scripts/kernel-drill`). Go viewers and the ideal encoder; two viewers a link, and one run of 100 s a column.
Links are of 5 Mbps, but 8 for those marked *. The first two columns are `2b99731`, which used what the host had.

| round trip, loss | host has BBR | host has Reno | BBR, as shipped | Reno, as shipped | `sim`, as shipped, 6 seeds | `drill`'s model, as shipped |
|---|--:|--:|--:|--:|--:|--:|
| 40 ms, clean | 65.7 | 100 | 100 | 100 | 100 | 100 |
| 100 ms, clean | 46.3 (1.7) | 100 | 100 | 100 | 100 | 100 |
| 200 ms, clean* | 90.7 (3.6) | 100 | 99.8 (0.1) | 100 | 100 | 99.9 |
| 40 ms, Wi-Fi's jitter* | 55.0 | 100 | 100 | 100 | 100 | 100 |
| 40 ms, 0.1% | 45.7 | 100 | 100 | 93.3 | 97.3 | 100 |
| 10 ms, 1%* | 100 | 100 | 100 | 100 | 99.9 | 99.5 (0.5) |
| 40 ms, 1% | 52.6 | 95.0 (0.6) | 95.1 | 85.4 (0.2) | 99.9 (0.1) | 92.0 (0.3) |
| 100 ms, 1% | 97.6 (2.3) | 98.3 (1.5) | 99.0 (0.8) | 96.5 (3.2) | 99.4 (0.5) | 97.0 (2.3) |
| 150 ms, 1% | 95.9 (4.0) | 95.8 (3.7) | 96.5 (3.0) | 96.3 (3.1) | 96.9 (2.8) | 96.1 (3.8) |
| 60 ms, 2% in bursts | 98.6 (0.6) | 97.8 (1.4) | 98.2 (0.7) | 98.2 (1.4) | 97.3 (2.2) | 96.8 (2.6) |

BBR paces at the rate that it last saw, so a keyframe or a probe meets a queue on an empty link, and every ten seconds it sends four packets a round trip for 200 ms.
We guessed that it would at least win under random loss. It does carry more there (1.6 Mbps against 0.3 at 1% and 100 ms), but holds no layer.
So the relay sets Reno on each connection, which any process may do on any Linux, and the host's choice no longer matters. We have no column for a host with CUBIC: the kernel
that we had refuses it as a namespace's default.

## Where the queue goes

On a lossy link the window halves at each loss, and the reports tell of that a round trip later. By then the kernel held up to 650 ms of video and padding, all of which had to be delivered first.
Frozen time in per cent, and beside it good picture on the link where each idea did harm. `sim`, 16 Go viewers a link for 150 s, 5 Mbps:

| | 1%, 40 ms | 1%, 100 ms | 1%, 150 ms | good at 0.1%, 40 ms | good on a clean 200 ms |
|---|--:|--:|--:|--:|--:|
| by the reports alone | 0.16 | 1.48 | 6.64 | 96.7 | 99.9 |
| the feed waits behind 15 ms of backlog | 0 | 0.56 | 5.31 | 92.0 | 81.5 |
| 40 ms | 0 | 0.32 | 3.18 | 97.6 | 99.4 |
| **50 ms** | 0 | 0.99 | 3.27 | 97.3 | 100 |
| 60 ms | 0 | 2.10 | 3.31 | 99.6 | 100 |
| 60 ms, and padding stops at 35 | 0 | 0.34 | 2.63 | 98.9 | 94.3 |
| 50 ms, and stalls are taken out of the delays | 0 | 1.05 | 3.65 | 71.9 | 100 |
| the base layer and no probes: what TCP itself costs | 0 | 0.07 | 2.70 | | |

The backlog is the kernel's unsent bytes over its window a round trip. Too little of it starves the window, which grows only while it is full. From 40 to 60 ms the differences are mostly
chance, since one viewer's failed climb decides a cell. On the real kernel, frames that first left over 400 ms old fell from 20 in a run to 1, 4 and 9 in three.

**A wrong guess: that a retransmission's stall should be hidden from the estimator.** It looks like a round trip of queue that vanishes at once, and no link is full. We tried marking those samples as doubtful, and
giving each the delay of the burst's last packet. Both were worse, for the present policy and for `bounds` (89% to 49% at 0.1% loss). We think that stalls teach the gauge how noisy the link is, and that without them the
real queue behind each halved window stands out as overuse. So a stall is reported as the delay that it is. Neither was committed: each was ten lines, and lost far more than it won.

A viewer that hears nothing in mid-frame asks for the packets that it guesses are lost. Over TCP that only adds to the stall, so it is ignored; it made no difference that we could measure.

**Framing.** TCP, TLS and the WebSocket cost 34 bytes a packet more than SRTP. Uncounted, they made every link read 3% narrow, and viewers whose top layer only just fitted never got it:
14 breaches in 16 seeds of `only-tcp-faults.yaml` on its clean links, and none since.

## A handover

The old relay told the new one to start once its last packet had left. If that packet was lost, it left again afterwards. Breaches in 16 seeds of a drain, in `sim`:

| the old relay waits until its video is | `one_feed`, 192 viewers at 1% loss | froze, 64 viewers on a clean 100 ms |
|---|--:|--:|
| sent | 7 | 4 |
| acknowledged | 0 | 63 |
| **acknowledged, if the connection has ever lost a packet** | 0 | 4 |

Those four froze for about 250 ms, since a standby's connection starts a 58 kB keyframe with a window of ten segments. That window is now [opened beforehand](tcp-window.md).

## The model beside the kernel

`lab/tcp` has Linux's Reno with SACK, RACK, tail loss probes, proportional rate reduction and a window that shrinks when unused. The first table has it beside the kernel: they agree on the clean links, and on how much is frozen where loss makes that unavoidable.
At 1% and 40 ms the model is the kinder: the kernel's viewers lost their layer more often. It has no receive window, no pacing and no acknowledgements that ride on data.

On the kernel, `only-tcp-faults.yaml` held `one_feed` in 208 cases, by every segment that left. A viewer 100 ms away froze for 302 ms at the drain, one frame left at 402 ms old,
and the lossy viewers' good picture was 43%, where `sim` gives 70%.

## What remains

- **Loss costs TCP what no sender can mend.** From about 130 ms of round trip one lost packet is a freeze, and so is a burst of losses on any link. Those break `base_flows` with the base layer alone.
- **A short probe measures the window, not the link.** After a loss the window grows by one segment a round trip, and only while it is full. At 0.5% and 30 ms Reno would carry the top layer,
  but viewers keep missing it. That is since [partly mended](tcp-window.md#a-probes-window).
- A connection whose **first loss** falls in the last round trip before a handover still sends one segment late. That is [since mended](../../bugs/tcp/bug-27-two-relays-on-a-websocket.md).
- What was written in time can **leave late** in a retransmission timeout, and what is sent again nearly always does. The viewer shows neither.
- **Behind a proxy** the relay sees no backlog, cannot choose the congestion control, and cannot take back what the proxy holds. The last column of the first table is that case.
- What a viewer on a WebSocket costs a relay has not been measured. It takes a system call for each packet, where UDP takes one for many.
