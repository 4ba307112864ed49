# A ramp on a full relay

**The problem.** With [loops behind one port](loops-behind-one-port.md), eight cores let in about 2,000 viewers, a fifth fewer than `b42cf987`.
That was by a margin of our own: a fuller relay broke its promises, and we did not know why. The suspects were the ramp, to which all viewers pad at once, and Control, which holds all loops.

**The outcome.** It was the ramp, in two ways. The margin is gone, and eight cores take 2,256 to 2,535, for 2,082 to 2,319. **The targets of 4,200 viewers and 5 ms are still missed by far.**

## How we knew

A scratch build wrote down three times a second what the relay did. It had eight cores of a 32-core EPYC VM, and 3,000 pages were offered. All are at one address, and so are one crowd.

| about 2,200 viewers | cores | sends a second | longest turn | garbage, MB a second |
|---|--:|--:|--:|--:|
| between ramps | 5.1 | 110,000 | 4 to 32 ms | 7 to 50 |
| early in a ramp, with 0.6 to 1.5 Gbit/s of padding | 6.7 to 7.1 | 230,000 to 260,000 | 36 to 54 ms | 7 to 19 |
| at its end, with 4 to 6 Gbit/s | 7.4 | 170,000 | 136 to 199 ms | 37 to 82, and up to 400 in other runs |

- **A ramp more than doubled the sends**, long before it had many bytes. Its packets were paced up to 10 ms apart, video included, where a frame is otherwise one send.
- **A crowd's first ramps go on to three times the top layer's edge**, to empty a policer's bucket. For 2,200 viewers that is over 30 Gbit/s. The relay fell behind, which spoilt the readings, so the next ramp went as far again.
- **Control holds the loops for 4 to 8% of the time**, nearly always for under 3 ms at once, and no more in a ramp. It costs capacity, but did not make the peaks.

With no ramp for viewers on the top layer, 2,089 held every promise, on a host so busy that five other builds all failed.

## Each change by itself

One run each, on a quiet host unless marked †. "Fill" multiplies the usual limit of 80% of the cores, and was 0.87.

| | fill | let in | of the top layer's frames | `right_layer` broke |
|---|--:|--:|--:|--:|
| neither change | 1.05 | 2,219 | 47.8% | 737 times |
| **A ramp's padding leaves with the frames** | 1.05 | 2,272 | 95.8% | 69 |
| and **a saturated relay ends a ramp once it has checked the top layer** | 1.08 | 2,362 | 99.9% | never |
| the same, as shipped | 1 | 2,443; 1,895† | 100%; 97.9% | once; 1,557 times |

† The VM's CPUs waited 262 s for their host, and the loops were saturated for seconds with no ramp at all. `b42cf987`, just before and on a host still worse, delivered 61% to 1,394. **A full relay is still not safe on a host that slows down.**

With the first, sends at a ramp's peak fell from 290,000 a second to 170,000. A path is still sent no larger a clump than it has shown to be harmless.
The second differs from [giving padding up](loops-behind-one-port.md#what-failed), which failed, in that nobody is stopped before the reading by which it climbs.

A loop that finds another in Control now writes what it holds, and workers are left asleep once the cores are three quarters busy. Neither was measured by itself.

## What it costs

`sim` never says that a relay is busy, so it runs neither change. We forced the first on, for six scenarios of crowds on seeds 101 to 104, beside the clumps of 10 ms that a busy relay sent before.

| good-picture time, and of the worst 1% | at ease | clumps of 10 ms | with the frames |
|---|---|---|---|
| `small` | 100.00%, 99.99% | 100.00%, 99.99% | 99.99%, 99.72% |
| `sites` | 99.98%, 99.70% | the same | the same |
| `others-traffic` | 99.64%, 94.14% | 99.74%, 98.14% | 99.63%, 95.79% |
| `thin`, `newcomers` | 100% | 100% | 100% |
| `quiet-fall`: seeds of 20 on which `right_layer` broke | 3 | 6 | 7 |

The loss in `small` was behind a policer. So padding waits for frames only above 45% of the loop or the cores, and not from 30%, as clumps do.

A ramp that is ended early does not empty a deep bucket. A crowd on a saturated relay may therefore find its policer only when the video meets it. That was not measured.

## What failed

Each is one run, and all but the last two were on a busy host.

| | |
|---|---|
| Workers do the writing, as with few loops | 306 viewers a core for 349, and the same collapse |
| Each loop kept to one core | The same collapse |
| `GOGC=200` | Turns of 144 ms all the same, and 417 KiB a viewer |
| 11 of Go's processors for 16 | No better |
| Loops woken at 200 sessions, and not 640 | Worse: after one stall, frames left in twice as many sends for the rest of the run |
| Loops woken at 400 | 2,672, and every promise held. One run could not tell that from luck, and a relay of 300 viewers would pay for a second loop |

## What is left

- On a busy host, none of six later runs on eight cores gave Go clients 99% of the top layer's frames. We did not run those with the old margin, so its loss may have a part in that.
- A viewer costs more on eight busy cores than on one: 376 to 401 a core, for about 480. The kernel's share is the same, so we suspect the memory or shared cores, and no lock.
- Between ramps the longest turns are 4 to 8 ms. A collection makes one of 20 to 30 ms about every 5 s, and a ramp one of up to 70. After each, Pion's DTLS allocates a pool of 2 KiB anew for every session.
- Admission counts a viewer on the base layer as if nearly all its cost were yet to come, so a relay stops at 5.9 to 6.3 of the 6.4 cores that it may use.
