# Loops behind one port

**The problem.** [Each loop was a cluster of its own](several-loops.md), with a port of its own. Relays had to agree on the number, an operator had to choose it, and in a cluster a camera could use only one.
We also wanted 4,200 viewers on eight cores, 4,000 of one camera, and 5 ms of added delay at p99.

**The outcome.** There is one port, no number to choose, and relays of any size are one cluster. **None of the three figures was reached. A full relay lets in about a fifth fewer than before.**

## The options

Only the last was built. The others were judged from the profile, in which feeds are 15% of the cost, ingest 5%, and all the rest of the state machine about 3%.

| option | why not |
|---|---|
| One lock round the machine | On eight cores that is 1.6 cores of work behind one lock |
| Feeds on loops, which talk to the machine by messages | Ingest would stay on one thread, and be most of a core with its decrypting. Each of about 25 calls to a feed would need a message, and a stale copy of its answer |
| Lock only what a call touches | Any new line in a camera's review could touch something that it had not locked |
| **Two modes** | |

In one mode, all loops carry video at once, write only their own state, and read the machine's. In the other, Control, one loop holds all the others and may touch anything.
Whatever is not on a short list waits for Control, so new code is safe unless it is in the video's path. Until a second loop is woken there are no modes, and 149 scenarios gave the same reports as before.

| to share the port | |
|---|---|
| A hash of the address, in classic BPF | The address would choose the loop, and it is not known when an offer is judged |
| A connected socket for each session | A descriptor each, no batched reads, and nothing for other systems |
| **Whichever loop begins a turn reads for all** | It is portable, and costs a copy: 0.9% of the whole |

A camera's viewers stay on its loop until it has 192 sessions there. Other loops get a copy of its `media.Camera`, which shares the packets. Each loop has its own groups, which hear each other as relays' do.

## What was measured

All on a 32-core EPYC VM, with the relay on eight cores and page clients on the rest, in turns with `b42cf987 --loops 6`. Runs were short: 10 to 20 s to settle, and 5 to 8 measured. Ours had layers on demand. † The VM's CPUs waited over 100 s for their host.

| build | offered | let in, and promises | `b42cf987` |
|---|---|---|---|
| first | 3,000; 4,200 | 2,061; 1,786. Both collapsed, with 23% in the collector | 2,185; 2,305. Both froze some |
| | 4,000 of one camera | 2,590, held | 2,710, one froze |
| buffers reused; layers shed eagerly | 3,000 | 2,180, with 37% of the top layer's frames | 2,156, six froze |
| layers shed only when behind | 3,000 | 2,227 on 7.4 cores; collapsed | 2,144, 575 wrong |
| | 1,800 | held: 456 a core, 184 KiB, p99 14.6 ms | held: 383, 255 KiB, 8.0 ms |
| **cores planned at 0.87** | 3,000, twice | 1,903; 1,992. Each had one late climb. p99 21.9; 9.6 ms | 2,387, 324 wrong; 2,361, held. p99 18.6; 9.4 ms |
| | 4,000 of one camera | 2,273, held | 2,986, held |
| at 0.95, with [padding given up](loops-behind-one-port-thinning.diff) | 3,000 | 1,714†, shed to lower layers; 1,335†, 2 wrong; 2,074, 60 wrong | 1,168†, collapsed; 2,046†, held; 2,279†, 1,382 wrong |
| | 4,000 of one camera | 2,148†, 608 wrong; 2,294†, held; 2,640, 1,282 wrong | 2,709†, 1,816 wrong; 2,622†, 12 wrong; 2,839†, held |

The last two of the three runs at 0.87 also had 11 of Go's processors for 16. That was not kept, since its gain could not be told from luck. What ships is that fill together with "waiting", below, and **was not measured on eight cores as a whole**.

With 300 viewers on one loop, in those last three turns, a core carried 279†, 328† and 433 of the top layer for 305†, 347† and 364†, and 600†, 676† and 745 of the fleet's mix for 540†, 599† and 698†.
Layers on demand by themselves gave the fleet's mix 2% and 4%, and 30 and 55 KiB a viewer, in two pairs of 120 viewers. An idle standby among 1,500 on two cores costs 121 and 129 us a second, for 89 and 96. We take that to be the second loop's waking.

In simulation, `relay_loops: 3` spreads even a few viewers. `every-fault` then scored 98.86% for 98.95% over 16 seeds, and broke `base_flows` four times for none. The one that we read came as feedback was slowed,
which each loop must notice from its own viewers. Three scenarios of crowds were within 0.1 points, and broke nothing. First pictures at p99 came 0.1 to 0.4 s later.

## What failed

- **A buffer that was dropped when it grew large.** After a stall every turn grew a new one, whose garbage prolonged the stall. Pages are now reused.
- **A ring that was left to its readers** whenever it wrapped made 600 kB of garbage a second for each shared camera. A review now takes back all older copies.
- **Spilling to the lightest loop** woke all eight for 300 viewers on a slow host, at twice the cost. Only a crowd wakes one now.
- **Looking at every viewer in Control**, for the operator and for shared queues, held all loops for 4 us a viewer. Each loop now looks at its own.
- **Waiting.** A loop used to insist on Control after 10 ms, and on the port after 5. On VMs whose host takes a core away for half a second, loops were busy for longer than the process ran, and all viewers froze together. No loop waits for either now.
  One that loses its core *within* Control still stops the rest. That is 2 to 7% of the time on the bench, and was 10% in a cluster with zones, mostly for cameras' reviews and groups' tallies.
- **Giving up padding.** At 2,000 viewers, turns of 100 to 200 ms came in bunches 4.7 s apart, which is the beat on which all viewers pad together. We had a late loop's feeds give up theirs one by one.
  Stalls were no fewer, and climbs were late, since each must then wait for another beat. **That peak, and not the mean, seems to be what limits a full relay.**

## A host that takes CPU away

A loop that is saturated and behind for 2 s lowers its viewers' layers, and at last sends some to their standbys. With 250 viewers on one core and two busy processes beside it, p99 with pacing was 326 ms at `b42cf987`, which kept 128 on the top layer and delivered 28% of its frames.
Ours went to 188 on the base and 62 on the middle. A first version acted on any stall, and so on every crowd's climb. Sending viewers on is tested only as a state machine.

## Wrong guesses

- That the same measure of load meant the same load. Workers that waited for a core had made it read high, and that was the margin.
- That the collector's pauses made the long turns. A cycle took 20 ms.
