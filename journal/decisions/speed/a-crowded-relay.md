# What broke on a crowded relay

**The problem.** A real relay offered 1,200 or 2,000 viewers of one camera left over a hundred on too low a layer. With 3,000 viewers of 500 cameras
there were freezes of about 230 ms, mostly in seconds with a garbage collection. We had only guesses. There turned out to be six causes.

Unless it says otherwise, a figure is from one run of `steadycast bench` on a virtual Xeon, with the relay on 6 or 8 cores of its own. Other work shared
the host, and the floor moved between 0.9 and 2.4 us from run to run, so only large differences count. [docs/performance.md](../../../docs/performance.md#more-than-a-relays-share)
has the end result.

## Workers waited for Go's scheduler

An execution trace at 2,000 viewers (`/debug/pprof/trace`) showed workers that were runnable for 8 to 33 ms, throughout a collection and now and then outside one.
Six loops held six of Go's eight processors, even while resting, and the collector took the other two. A worker that the loop wakes is queued on the loop's own
processor, and with none idle to steal it, it waits until that loop is preempted. Its packets then went stale, and were sent again.

- **More processors than cores**, one for each loop, lets the kernel do the sharing. Alone it did not cure the freezes (89 in a run): the collector fills idle processors too.
- **The loop writes what no worker has come for** in half a millisecond. A worker is now only ever a help. Both are kept.
- **A lower priority for the collector** was not built. Its threads are the ones that hand a preempted loop its processor back.

**Most of a collection was DTLS that had nothing to do.** At 1,260 viewers it took 240 to 350 ms of CPU, a third of that on the stacks of three goroutines for each session. A session
without a data channel now keeps only Pion's exported state, and resumes it to say or hear goodbye. At 1,570 viewers a collection then took 135 to 210 ms, and memory
fell from 353 to 219 KiB a viewer. Browsers that run our player need DTLS for their channel, and gain nothing from this.

## The bench's own viewers stalled

With the relay mended, 8 and 25 viewers still froze in two runs, and the relay had counted no stall. Their numbers were all equal modulo 13: they were on one loop of the
bench, in the second of one of *its* collections. The Go viewer grew a new buffer for each keyframe and dropped it, which with 2,000 viewers was 5.3 GB in 37 s.
Keyframes now borrow from a pool, and the next run had no freeze. Some of the old freezes were probably of this kind too.

## Climbs lost their turn

We had guessed that probes left late and *failed*. A log of each slow climb showed that hardly any failed. They were dropped unjudged, and then waited 2.4 to 4.8 s for the
next turn, again and again:

| what the log showed | why | now |
|---|---|---|
| a bid's scout was over 15 ms late | the beat woke all of a loop's feeds at one instant, three times a slot | those who bid go first, and those on the top layer sleep through scouts |
| trains were stopped for a stall, and there had been none | writes that each trailed by 6 ms were merged into one span of over 20 | only a single delay of 20 ms is a stall; the rest just lose their samples |
| a spoilt bid waited for its next turn | | it may be made in the next slot |

Before, on cores shared with a simulation, 140 of 980 climbs took over 13 s, and the slowest 51 s. After, on cores of their own, the slowest of 1,022 took 8 s.

Two more changes went in before that log was made, and we did not measure what each gained. A frame is handed to a crowd in slices, between which
timers run. And a relay that is over 30% busy sends long trains in clumps up to 10 ms apart, on links that have shown that they take them.
A queue of bids, served in order, was not built: a bid tells something only because all who share a link make it at once.

## Late writes looked like a queue

Offered twice what it could carry, a relay still had climbs of up to 41 s, and now the log did show failures: slopes of 0.6 to 2%, which is 2 to 7 ms over a bid. Packets were stamped when
they were decided, and a write counted as late only after 5 ms. As the bids loaded the relay its writes trailed more and more, and some viewers even concluded that they were in a crowd.

Allowing every probe 5 ms of error would have blunted it on shared links. Instead the transport remembers when each session's last 32 trains left, and the feed takes that out of their
delays. It never takes out too much, since the least delay is remembered. In the next four such runs the slowest climb took 12 s.

At first only probes were corrected. But after a hiccup the mean train fell from 9 packets to under 4 for a second, so that a relay which was late became dearer. We took that for pacers
giving up their clumps at 6 ms of "queue". With all packets corrected, two busy loops set beside the relay for 3 s left trains at 8 or more and froze nobody; before, for 4 s and on a slower host, they had.

## Admission forgot its newcomers

A newcomer was provided for at its full cost, but that faded in 20 s, so when climbs were slow the relay let in more, which made them slower. Now every viewer
is provided for as if on the top layer, for as long as it is sent less. That is also simpler, and it is right for an office whose uplink comes back.
Each loop used to guess the others' newcomers from its own; they now tell each other.

### How full is full

Six cores of the Xeon, offered 4,200 viewers of 350 cameras. Its speed changed by up to half during a run.

| newcomers stop at | load judged over | let in | result |
|---|---|---|---|
| 72% (offered 3,200, of 270) | 0.5 s | 1,653 | held |
| 85% | 1 s | 2,389; 2,231 | 3 freezes and slow climbs; a collapse |
| 80% | 1 s | 2,315 | 330 were let in during a few fast seconds, and then 3,003 freezes |
| 80% | 1 s and 20 s, whichever is worse | 2,300; 2,475 | 149 and 377 freezes |
| the same, with all late writes corrected | | 2,548; 2,549; 2,585 | 100 freezes; held; held |

On the steadier EPYC, 80% held in all 15 runs that filled a relay, 9 of them as in the last row. 72% is safer on a bad host, but held eight cores to 2,200 (`f8e9028`, when a packet cost about a tenth more). We chose 80%, and
advise a `--capacity` well under it.

## One loop cannot carry 2,000

A viewer takes 0.5 to 0.6 ms of the loop's each second, and the profile is flat: 56 times a second its state is fetched from main memory, for a frame or a report.
So one loop is full at 1,000 to 1,300.

| option | |
|---|---|
| Huge pages under the heap | Forced on a running relay, they took the loop from 0.54 to 0.46. Kept. |
| Prefetch into the second-level cache only | No difference that we could measure. |
| Read and decrypt on another thread | Not built: it is a quarter of the loop's time, and half was needed. |
| Spill on to other loops, in any relay | Not built. A viewer and its standby would be in different [planes](several-loops.md), where a bond cannot be called in. |
| **Spill on to other loops, in a relay that is alone** | It has no standbys, and a cluster has other relays to spill to. |

The other loops pull the camera over loopback, as a peer would, so keyframes are still rationed in one place, and nothing new is decided. It took 2,000 at the first try.
