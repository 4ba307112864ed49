# A check that owes nothing to our emulator

**Problem.** The estimator was tuned against our own link model, and is judged by our own checker. Both could be wrong
in the same way.

`scripts/tbf-check` puts real Chromium in a network namespace behind the kernel's `tbf` (300 ms of queue, a bucket of two
packets, no added delay), at six rates at once, for 330 s each. It plays the demo's footage through a real relay. Layers
are the heights of the decoded pictures, and freezes are Chromium's own `freezeCount`. Changes and freezes are counted after
the first 30 s.

The last run, at about `c6298ab`:

| link | layers, with the time of each change | changes | freezes | longest gap | age p50 / p99 |
|---|---|---|---|---|---|
| 0.4 Mbps | base | 0 | 0 | 117 ms | 101 / 125 ms |
| 1 | base | 0 | 0 | 133 | 70 / 94 |
| 1.35 | base | 0 | 0 | 150 | 67 / 120 |
| 2 | base, middle at 4.4 s | 0 | 0 | 100 | 84 / 116 |
| 3.9 | base, middle at 6.7 s | 0 | 0 | 133 | 64 / 125 |
| 5 | base, top at 5.0 s | 0 | 0 | 150 | 120 / 144 |

An earlier one, with the one-line change of c9e2a8b applied just before it was committed, at a load of 20 to 50 on 32 cores:

| link | layers, with the time of each change | changes | freezes | longest gap | age p50 / p99 |
|---|---|---|---|---|---|
| 0.4 Mbps | base | 0 | 0 | 150 ms | 92 / 118 ms |
| 1 | base | 0 | 0 | 183 | 60 / 113 |
| 1.35 | base, middle at 2.4 s, base at 14.5 s | 0 | 0 | 167 | 54 / 91 |
| 2 | base, middle at 4.9 s | 0 | 0 | 117 | 81 / 92 |
| 3.9 | base, top at 3.3 s, middle at 9.9 s | 0 | 0 | 167 | 84 / 126 |
| 5 | base, top at 4.3 s | 0 | 0 | 133 | 106 / 132 |

At 1.35 and 3.9 Mbps that one climbed too far at the start, and stepped back. The camera starts with the viewer here, and the
first second of its footage is 10 to 17% under its mean rate, which may be why.

## It found what the simulator could not

The run before, at 99ef18c on a quiet machine:

| link | layers, with the time of each change | changes | freezes | longest gap | age p50 / p99 |
|---|---|---|---|---|---|
| 0.4 Mbps | base | 0 | **3** | 667 ms | 90 / 210 ms |
| 1 | base | 0 | 0 | 117 | 49 / 77 |
| 1.35 | base, middle at 3.2 s, base at 9.7 s | 0 | 0 | 167 | 79 / 134 |
| 2 | base, middle at 3.2 s | 0 | 0 | 133 | 83 / 100 |
| 3.9 | base, middle at 5.7 s | 0 | 0 | 167 | 58 / 113 |
| 5 | base, top at 3.3 s | 0 | 0 | 150 | 105 / 147 |

The freezes at 0.4 Mbps were new, and the same link in the simulator had none. Eight more runs of 120 s, with the padding
logged, froze in five. The spikes in age followed trials of the middle layer that sent 13 to 24 kB of padding, where 4 to 12 is usual.

Our reading: `tbf` is a shaper with a burst, which our emulator does not have. Its 3,000 bytes hide a 25 ms scout at up to about
1.4 Mbps. Scouts used to go on toward twice the layer's rate, and met the limit on the way. A later change stopped them at the
layer's own rate on a link that had lately been too slow, so they could all pass, and the long train that followed hit the link blind.

Three builds side by side, four runs of 135 s each, on a busy machine. An overshoot is padding that raised the queue past 60 ms.

| build | overshoots | freezes | in the simulator, seeds 1 to 3 |
|---|---|---|---|
| eb65477 | 7 | 2 | |
| longer scouts once they pass the last known limit by a tenth | 1 | 0 | one new freeze in `steady-sweep` |
| scouts stop early only if the link was within half of the rate | 1 | 0 | `steady-sweep` and `changing-links` hold |

An earlier batch with the longer scouts, run beside our own sweeps, froze in three runs of eight. Neither change removes the overshoot
altogether, and the emulator then lacked such a shaper. [It has one now](links-beside-the-kernel.md).

We took the second change (c9e2a8b).

## Earlier runs

Both were at a load of 20 to 30 on 32 cores.

**d8b5ebf:** the same layers, reached within 7.9 s, and no change after that. Chromium counted one freeze, at 1.35 Mbps, though no
gap there was over 167 ms: its rule is a gap of three frame times and 150 ms more than usual. That link had 23 gaps of over
100 ms, against 2 to 5 on the others. It is the one nearest to fitting the next layer, so we suspect probes, but did not prove it.

**The first run** was of no use at the two close rates, because [the footage](demo-footage.md) was 5% under its nominal rates. The
middle layer took 84% of 1.35 Mbps, which is allowed, and was chosen. At 3.9 Mbps the top layer took 86%, and was tried for 6 s and
left. There were no freezes, and no changes after 9 s.

**Before that**, Chromium would not connect at all in a new namespace. If it starts before its interface has settled, its mDNS
responder fails for good and it gathers no candidates. The script now waits.
