# What forwarding costs

**The problem.** Five times the floor for each packet, 400 KiB for each viewer, and 3,000 viewers on a relay. Figures are from
`steadycast bench` with 300 viewers on an idle 32-core EPYC machine unless they say otherwise, and all runs of each step are shown.
The floor there was 1.25 to 1.6 us. [docs/performance.md](../docs/performance.md) has the end result.

| commit | change | us for each packet |
|---|---|---|
| `03c0860` | recvmmsg, sendmmsg, segmentation offload, no allocation | 9.2, 9.6, 9.8 |
| `3598a58` | turns 1 ms apart, on a thread of its own; **also a lighter load generator** | 6.4, 7.2, 7.3; later 6.2, 7.5, 7.6 |
| `b460395` | whole frames on clean paths; receive offload; batches to the idlest worker | 5.7, 6.2 |
| `9f01a8a` | prefetching | 5.7 (5.8 just before) |
| `afd5be5` | a shared body copied once; and a flood defence, which costs nothing here | 5.2, 5.8, 5.8 |
| `0f0edd4` | fewer threads woken | 4.3, 4.9, 5.0 |

The second step is not all the relay's gain. Its first clients were woken by each packet, and on loopback the sender pays for that:
a tenth of the relay's profile. They now read by the clock, as the floor's do.

## It was never the cryptography

AES-GCM was under a tenth of the profile throughout. The rest is of two kinds.

**Waking threads**, which is dear in a virtual machine. Workers were first given every batch of 32 packets, and later of 96. At 300
viewers `perf` still put a fifth of the time in Go's scheduler and its monitor thread. Then the loop wrote up to 256 packets a turn by
itself unless it was pressed, and rested without telling the scheduler. Alternating on a busy Xeon: 7.3 and 8.3 us before, 6.2 and 6.0 after.

**Cache misses.** Video evicts everything, and the line that first touches a session cost about 400 ns. So the cost is for each train,
not each packet, and pacing in 5 ms bursts makes trains of three or four. Waiting at the relay for whole frames would spend the
deadline. Instead both pacers learn how large a clump the path takes with under 6 ms of queue and no loss (`internal/clump`).

We feared for the picture. `sim scenarios/noisy-links.yaml --seeds 1-6` with and without it differs by at most 0.01 points of good
picture in seven of nine groups. `jittery` was better by 0.14, and `download` worse by 0.75; on 20 more seeds `download` was better by 4.1,
so that is chance.

## Measuring on a host that will not keep still

Runs side by side differed by 10% for no reason. So a scratch build switched between variants every 115 ms, in a random order, and added up the relay's CPU and packets for
each. That is good to about 1%. One run for each half of the table, with about 1,400 viewers on four loops:

| variant | CPU for each packet | |
|---|---|---|
| the loop writes everything itself | -6.9% | kept, up to 400 packets a turn and until it is 60% busy. With no workers at all, p99 was 13.6 ms in place of 5.5 |
| and 24 packets at a time | -9.1% | kept |
| or with turns 2 ms apart | -9.5% | it costs a millisecond of delay |
| or with no poll before a turn; or one buffer for each train | -7.6%; -7.1% | no gain |
| prefetch all of Pion's state, found by reflection: to decrypt; to encrypt | -2.0%; +0.6% | not worth its code |
| prefetch a track's next buffer | +0.3% | |

Shorter kernel time slices did not clearly help the delay, and pinning each loop to a core, with no workers, made it 25 ms. Half of what is left is the kernel's, and a third of the whole is loopback
delivering to the bench's sockets. Receive offload there would hide much of that, but it would flatter the figure and gain nothing in the field, so the bench does not ask for it.

## Where the rest goes

A last profile (`perf record -g`, 300 viewers on a busy Xeon, `66cdb31`), to see whether another tenth was to be had:

| | share |
|---|--:|
| loopback splitting trains, delivering them to the bench's sockets, and freeing them | 31% |
| the rest of the kernel | 18% |
| SRTP, of which the cipher itself is half | 18% |
| feeds, ingest and the loop | about 31% |
| answering ICE's consent checks | 2% |

No function of ours is over 2.5%. The first row is work that a network card and the viewers' own machines would do. The floor pays for it too, but less, since it reads on the core that wrote.
Pion's bookkeeping around the cipher might be halved by framing SRTP ourselves, and we would rather not own that code. So we stopped here.

## What did less than we hoped

- **Prefetching** took the feedback benchmark from 238,000 reports a second to 395,000, and did nothing that shows at 300 viewers.
- **Huge pages**, forced on a running relay, took a fifth off its user time, and its kernel time rose by half as much. They were kept later, [for a crowd's loop](a-crowded-relay.md#one-loop-cannot-carry-2000).

## Memory

It was 415 to 451 KiB after a minute. A third of the heap is the cameras' last 400 ms, and sizing those buffers exactly gave 404 to 434.
Much of the rest was room for garbage, which forwarding does not make, so the relay now collects at 40% growth: 329 to 342 KiB.
Each session kept three goroutines for DTLS, about 40 KiB of stack a viewer. Unless a browser needs them for its data channel, they now
[end after the handshake](a-crowded-relay.md#workers-waited-for-gos-scheduler), and a viewer takes about 225 KiB.

## The loop is the limit

At 1,200 viewers the loop was 97% busy: 36% in taking datagrams into the machine, 29% in advancing it, and 34% in reading and decrypting
(`b460395`). For 3,000 it would have to be over three times as fast.

- Reading and decrypting on another thread would give perhaps half as many viewers again, and cost more CPU for each.
- Several loops, each with its own cameras, would do it. But they share seats, presence and drains, so either the machine gets locks
  that the simulator never runs, or each loop is a relay of its own, which one can already have by starting another process.

There turned out to be a third way, [with no lock](several-loops.md). It takes eight cores to nearly 3,000 viewers.

## Overload

The first relay knew that it was overloaded only from being late. Offered 2,000 viewers it let in 1,348, and gave them 0.2% of the top layer's
frames: probes, whose packets leave one by one, made it late, lateness stopped the probes, and they all began again together.

Now the shell tells the machine how busy the loop is. Probes may start only in the time that is left, and a newcomer counts at its future
cost until it has reached it.

| newcomers stop at | offered | let in | result |
|---|---|---|---|
| 80% busy | 2,200 | 1,325 | p99 31 ms; `right_layer` broke 61 times, `base_flows` once |
| 72% busy | 2,200 | 938 | p99 12 ms; every promise held |
| 72%, after the loop had got faster (`0489e58`) | 2,000 | 1,215 | p99 25 ms; `right_layer` broke 111 times, `base_flows` 18 |
| 72%, with the forecast mended (`d103e90`) | 2,000 | 805, 813, 936 | p99 5 to 7 ms; every promise held in all three |

The third row was a wrong guess: that a newcomer reaches its full cost in about 4 s. On a busy relay it takes longer, so the forecast faded
before the cost came. A viewer now counts until the relay is really sending that much more, [however long that takes](a-crowded-relay.md#admission-forgot-its-newcomers).
