# What forwarding costs

**The problem.** Five times the floor for each packet, 400 KiB for each viewer, and 3,000 viewers on a relay. Figures are from
`steadycast bench` with 300 viewers on an idle 32-core EPYC machine unless they say otherwise, and all runs of each step are shown.
The floor there was 1.25 to 1.6 us. [docs/performance.md](../../../docs/performance.md) has the end result.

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
deadline. Instead both pacers learn how large a clump the path takes with under 6 ms of queue and no loss (`internal/send/clump`).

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

## A loss that was the host's

Three turns each had given `89b2a63` 556 viewers a core and `dbd8cb5` 483, under the same load, and we set out to find the 13%. Their profiles, taken side by side, differed by 2%.
So the builds were then run at the same moment, on four cores each of an idle EPYC machine, six times, with the cores rotated:

| viewers for each core | | | | | | | mean |
|---|--:|--:|--:|--:|--:|--:|--:|
| `89b2a63`, Go clients | 468 | 540 | 575 | 486 | 512 | 530 | 519 |
| `dbd8cb5`, Go clients | 468 | 539 | 579 | 499 | 505 | 513 | 517 |
| `050ffbd`, Go clients | 469 | 542 | 569 | 493 | 525 | 508 | 518 |
| `050ffbd`, pages | 440 | 494 | 532 | 471 | 483 | 470 | 482 |

Nothing had been lost. The host moves by a fifth from one minute to the next, which three turns cannot average out, while builds that run together agree to about 2%.
The same mistake had hidden what [a page](what-a-page-costs.md) costs, which is 7%.

## The new layer policy

Side by side on a Xeon, `internal/bwe` first cost 5 to 7% more than the policy before it. Only a third of that was deciding. We counted the packets and the trains that they left in:

- **A ramp's packets left singly.** The bench's viewers share an address, so they pad together. One packet in sixteen was in a ramp, and each of those took a train of its own:
  33,000 in each period, beside about 42,000 trains for all other video. A ramp is read as means over 20 ms, so on a link that has taken 12 kB at once its packets now leave up to 10 ms apart, in 9,000 trains.
- **A group with room for all ramped twice as often as it should**, for ever. Its first ramp went far, and later ones stopped short of that and were no news, so its capacity never had the three readings that settle it.
  Only a group that has met a limit is now in doubt of it. Any office on an ample link had been paying for this in padding.

Together they changed the verdict of none of 1,164 cases of the survey (`crowds` on seeds 1 to 64, `links` and `faults` on 1 to 12). The performance page (`docs/performance.md` at `b42cf987`) has what is left.

| also tried | gain | |
|---|---|---|
| A ramp's padding goes with the frames, as the first policy's checks did | none that showed | In so short a train hardly any padding was sent, so the layer was not checked at all |
| Round the layer's rate in the proof, which then rests, and is not sent every second | about 0.7%, by the profile | It claims up to 3% more than was proved. Of 896 cases of `faults` it broke 25 and mended 20. That may well be chance, but the picture comes first |

### One report

`BenchmarkReports`, with the builds sharing a core so that they meet the same host. A report took about 3.45 us, against 2.95 with the first policy. A quarter of that is the wait for some 130 cache lines, at 8 ns each,
a sixth is the decision, and the rest is a dozen passes over the samples, of which none is over 6%.

| | time | |
|---|--:|---|
| A ramp's trace kept apart from the member: 15 lines fewer | -3.8% | kept |
| No conversion to seconds for each packet's place in the history; no fading within a clump | -1.2%; -0.6% | kept |
| The policy within the feed | -1.7% | kept, since `bwe` then needs no prefetching of its own |
| Each rung written in place | -1.0% | not worth a second way to read one |
| Prefetch in doses, between the passes | -3.6% | it would spread prefetching through the deciding code |
| Prefetch into the second cache | nothing | |
| Decide at every second report, while all is calm | about -9%, by halving the next row | Not built. It would save a relay 0.7%, and a scene that starts to move would be seen 50 ms later |
| Decide only on the timer | -18% | **No gain at all**: the decisions only moved to where the benchmark does not time them |

All of them together would not reach 360,000 a second on the EPYC machine.

## What prefetching is worth

A scratch build turned each use off by turns, every 33 ms for 75 s, on a Xeon. The figures are the rise in the relay's CPU, and are good to about a point.

| without it | 300 viewers | 700 | 700 of one camera | |
|---|--:|--:|--:|---|
| for a report | 1.0% | 3.2% | 2.4% | kept: `BenchmarkReports` also falls from 272,000 a second to 209,000 |
| for a frame's viewers | 2.4% | 3.2% | 2.6% | kept |
| in the transport | 0.6% | 1.0% | 0.7% | kept, since it is in no deciding code; the first to go |
| all three | 3.8% | 5.2% | 4.6% | |

On the EPYC machine, two builds side by side at 300 viewers differed by only 1%, give or take 2. We had meant to remove it all if it was worth under 3%, and it is worth a little more once a loop is busy.
The viewer and its failover prefetched too, for the simulator's sake. That saved 1.4% of a run with 1,800 viewers, and is gone.
