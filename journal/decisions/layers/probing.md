# Measuring a link: frame bursts or padded trains

**The problem.** The 85% rule forbids the middle layer under 1.411 Mbps and requires it from 1.495. For the top layer the edges
are 4.117 and 4.336 Mbps. So a link must be measured to within a band about 5% wide, while a third as much is being sent.

- **Frame bursts** cost nothing. A frame's packets leave together, and the bottleneck spreads them out. We tried the last 5 s of
  frames both *pooled*, as all their bytes over all their time, and by the *median* frame. The answer is yes above the band's middle.
- **Padded trains** fill the gaps in the video up to the rate in question, and look for a queue that grows. This is one
  `probe.Trial`, with its scouts and its search for a policer.

Each cell is 100 runs on `lab/netem`, half on each edge of the band, so a coin gets 50% right. In brackets is the median error of
the capacity. The command is `go test ./internal/probe -run Band -v -seeds 50`, at ddff735, which has both.

| from base to middle | bursts, pooled | bursts, median | trains | a trial's time and padding |
|---|---|---|---|---|
| clean | 100% (0%) | 100% (0%) | 100% | 0.8 s, 48 kB |
| 2% loss | 100% (0%) | 100% (0%) | 100% | 0.8 s, 48 kB |
| jitter of 5 ms | 52% (-9%) | 61% (-1%) | 100% | 1.1 s, 96 kB |
| jitter of 15 ms | 49% (-23%) | 65% (+1%) | 100% | 2.2 s, 239 kB |
| batches every 8 ms | 67% (0%) | 69% (-34%) | 100% | 0.8 s, 55 kB |
| 2 Mbps of other traffic | 50% (+140%) | 50% (+140%) | 100% | 0.7 s, 51 kB |
| policer, 300 ms bucket | 50% (sees no limit) | 50% (sees no limit) | 100% | 1.2 s, 271 kB |

| from middle to top | bursts, pooled | bursts, median | trains | a trial's time and padding |
|---|---|---|---|---|
| clean | 100% (0%) | 100% (0%) | 100% | 0.6 s, 114 kB |
| 2% loss | 100% (-1%) | 100% (0%) | 100% | 0.6 s, 114 kB |
| jitter of 5 ms | 52% (-9%) | 54% (-6%) | 99% | 1.0 s, 245 kB |
| jitter of 15 ms | 50% (-22%) | 51% (-14%) | 99% | 2.0 s, 616 kB |
| batches every 8 ms | 64% (0%) | 65% (0%) | 100% | 0.6 s, 126 kB |
| 2 Mbps of other traffic | 50% (+48%) | 50% (+48%) | 100% | 0.5 s, 116 kB |
| policer, 300 ms bucket | 50% (sees no limit) | 50% (sees no limit) | 100% | 0.9 s, 498 kB |

**Trains decide.** In 1,400 trials they never said yes wrongly, and twice failed to say yes. Bursts are exact on a quiet link, and
little better than a coin under any noise: a burst lasts under 10 ms, which is no longer than the jitter or a batch.

Nor can bursts be kept as a short cut for quiet links. Beside steady traffic they measure the whole link and not what is left of
it, and through a policer they measure nothing. Both of those read high and look perfectly quiet, so they would lift a viewer on
to a layer that fails. Bursts also need frames to leave unpaced, which a shallow queue does not forgive. 5fdfa3c removed them.

**What this leaves out.** The rig sends a train as even padding with the video taken to be inside it, has no keyframes, and asks
once. `internal/send/feed`'s tests and `sim` cover the real mix. We did not build an estimator that varies the pace of its bursts to
find the others' share, which might mend the row for cross traffic, though not the one for the policer.
