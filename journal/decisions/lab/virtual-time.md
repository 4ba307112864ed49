# Virtual time

**The problem.** The simulator has two jobs that pull apart. A sweep wants the least CPU for one small run (120 viewers
for 340 s, about 13 million packets). The fleet wants 32 cores on one run of billions. Both must give the same bytes for the
same seed, with the shipped machines and real RTP inside.

All times here are from a 32-core virtual machine that others were using heavily (load 8 to 50). Runs that are compared were
made side by side or back to back; they still differ by 10% from one minute to the next.

## Islands and stages

State is cut into islands: each relay, and each set of clients whose packets meet in a queue, with their links. Events of one
instant are ordered by who posted them, never by when they were posted, so neither the number of cores nor the length of
a window can change a result. Tests compare both.

A conservative simulation's window is the least delay between islands, and a camera's link with `delay: 10ms, jitter: 3ms`
has a least delay of 1 ms. So a window runs cameras, then relays, then viewers: video is handed on with no notice at all, and
only the way back, which seldom has jitter, bounds the window. That makes `harrowgate`'s 5 ms.

## What made one run faster, and what did not

The first whole run of `steady-sweep.yaml` took 34 s. Its profile was flat but for the first touch of each buffer. The same
traffic from one camera and six viewers, run twenty times as long, took half the time: the cost is cache misses, in all packages alike.

`steadycast sim steady-sweep.yaml`, cut to 80 s, on one core unless it says otherwise:

| Change | Before | After | |
|---|---|---|---|
| Ask for huge pages under the heap | 8.2-8.3 s | 6.4-6.7 s | kept |
| An island with long links sits out windows, and does several at once | 7.0 s | 6.3 s | kept |
| Write cold buffers last, and keep a packet beside its bytes | 6.6-6.9 s | 6.2-6.7 s | kept |
| One slab for a track's payloads | 6.5-6.6 s | 6.2-6.5 s | within the noise |
| Profile-guided build | 6.5-6.6 s | 6.6-6.8 s | nothing |
| Prefetch the next event and the next slot, in assembly | 7.7-9.8 s | 7.7-8.4 s | nothing |
| 2, 4 or 8 cores, with goroutines started for each stage | 6.4 s | 12.7-13.2 s | worse |
| 2, 4 or 6 cores, with workers that spin between stages | 6.1 s | 6.4, 7.0, 9.6 s | nothing |

Wrong guesses. We expected a second core to help one relay. It does not: half the work is the relay's own, and that half gets
slower when every packet comes from another core's cache. We expected sitting out windows to matter most where there are many
clients and the window is 1 ms; on `stampede.yaml` it changed nothing (72 s both ways), because the misses are on packets and on the relays'
state, and not on the clients'. And the first way of asking for huge pages failed in about one run in ten, most likely because Go had cleared, and so
mapped, the whole allocation before the advice was given. It now asks in pieces, and returns them to the system.

Spinning workers do pay once there are several relays. `stampede.yaml` cut to 25 s:

| | Wall | CPU |
|---|---|---|
| one core | 72 s | 73 s |
| six, started for each stage | 44 s | 108 s |
| six, spinning for a moment before they sleep | 29 s | 135 s |

So a run takes a core for every 400 clients, and a sweep gives each seed one.

## The fleet, a second time

The fleet had slowed from 28 minutes to 40 as the system grew. We profiled a tenth of it (6 relays, 300 cameras, 1,800 viewers, 60 s).
No function of the shipped machines took 2%. A quarter of the time went on the first touch of a packet, by its sender or its receiver, and on
locks taken just after one was written: a lock waits for every write before it. The checker took 5%, and at full width the collector took 2%.

One run here differs from the next by a quarter. So each pair below ran at the same time: on three workers each (22 s of that tenth),
or, where the figure is in per cent, sharing one core (11 s of it). Every pair gave the same `report.json`.

| Change | Before | After | |
|---|---|---|---|
| Each worker has a stack of packets and an outbox; the next packet to be written or read is fetched ahead (4366e8e) | 46.4 s, CPU 100 s | 42.2 s, CPU 87 s | kept |
| The heaviest relay goes first, and viewers that lag fill the wait for it (72615d8); with the feed's new layout, below | 37.9 s, CPU 93 s | 30.3 s, CPU 79 s | kept |
| The agenda's heap written out, and two misses fewer in a framer and a watcher | | CPU -2% | kept |
| A viewer fetched in one go as its turn begins | | CPU -2% | kept |
| Cameras share the memory in which a frame is made | | CPU -1% | kept |
| Fetch a track's next buffer | 5.4% in `Append` | 7.3% | worse |
| Fetch a feed when its timer wakes it | | | nothing |
| Tell the checker of packets in batches | | | nothing |
| Fetch into the second cache and not the first | | | nothing |
| Profile-guided build | | CPU -2% | not worth a profile that goes stale |

Fetching the next event had done nothing for `steady-sweep`, in the table above. That run has 120 viewers on one core; here a packet is written
on one core and read on another, after thousands more.

The first two rows together took the tenth from 48.2 s to 37.8 s. They took the first 9 s of the fleet at its full width, with everybody joining in
the first three, from 158 s to 130 s on three workers, in 11.4 GiB. That run also showed a live heap of 6.6 GB, which Go lets double,
and huge pages were asked for under only the first 8 GiB. It is now 16. What that gains in a whole run was not measured.

What is left is flat. Copying payloads takes 6%, and waiting for fetches 9%. One payload shared by a camera's viewers would save
some of both. We put it at 3%, for a count of references in every packet, and did not build it.

### One report

`go test ./internal/send/feed -run x -bench Reports` spent 46% of its time in prefetches, of about 110 lines a report. Our guess was that they were too
many, and that they should overlap with the arithmetic. That was mostly wrong. Huge pages alone took a report from 5.5 to 4.1 µs, so much of the wait
is for looking up pages, and the ledger's and the log's could not begin until the feed had come with their addresses.

Each pair shared one core. The figures are medians over batches of 100 reports, and compare only within a row:

| Change | Before | After | |
|---|---|---|---|
| Fetch no idle train, and only as much log as is unreported; 32 bytes an entry (e9ad3f5) | 3.93 µs | 3.87 µs | kept |
| That, a rung worked out once for all of a camera's viewers, and the selector within the feed (cc21e83) | 4.61 µs | 4.32 µs | kept |
| The ledger and the log within the feed too, and all its pages looked up at once (a94e162) | 5.21 µs | 4.89 µs | kept |
| All of those together | 5.83 µs | 5.12 µs | |
| Each step fetches for the next, before a94e162 | 4.15 µs | 4.60 µs | worse |
| The same, after it | 3.66 µs | 3.60 µs | nothing |
| Copy less of each sample in the gauge | 3.61 µs | 3.74 µs | nothing |
| Four other orders of the prefetches (side by side on five cores, medians of four runs) | 2.69 µs | 2.70 to 2.78 µs | nothing |

The price is 10 KiB in each feed, which one on the top layer would have grown to anyway. The benchmark's own figures are in
[performance.md](../../../docs/performance.md#feedback).

## Where it stands

None of these had the machine to itself.

| | Wall | CPU | Memory |
|---|---|---|---|
| `steady-sweep.yaml`, one core, load 25 (653bbdd) | 34 s | 35 s | 0.1 GiB |
| `harrowgate.yaml` with 2,500 viewers, 400 cameras and 12 relays, `--workers 6`, load 40-95 (8cd380f) | 13 min | 48 min | 2.0 GiB |
| The first 103 s of `harrowgate.yaml`, `--workers 20` at low priority, load 45-58 (747726a) | 18 min | 113 min | 13.0 GiB |

With a machine to itself, at c9e2a8b, `steady-sweep.yaml` takes 13.8 to 15.5 s on an EPYC core, within the aim of 20 s. On our Xeon
at a load of 9 it takes 27.6 s, which is not. The whole of `harrowgate.yaml` took 27 min 51 s and 204 minutes of CPU on 8 cores (cd82d43), and 39 min 42 s
at d690f38, before the second round above.

A worker that the system sets aside holds up its whole stage, so on a busy machine more workers can be slower than fewer.
