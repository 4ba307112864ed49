# Probes freeze a thin edge

**Seen** by a script that tries whether stills freeze another camera's viewer at an edge. In each of three runs that viewer froze once, for 0.6 to 0.7 s, twice before any still was asked for. The host was crowded, which was the first suspect.

**Tried.** The same site with no stills: two cameras of 300 kbps and 1.2 Mbps, a viewer of each, and an edge behind 1 Mbps with a queue of 400 ms. The link's queue was read every 0.1 s, and that reader was never held up. Each run lasted 100 s, and the link dropped nothing.

| Run | The queue passed 200 ms | Its longest | Freezes over 0.3 s |
|---|---|--:|---|
| Two layers | Every 6 s or so | 296 ms | 0.31 and 0.37 s |
| The same again | The same | 390 ms | 0.34, 0.36 and 0.69 s |
| Two layers, `be7a0fa3` | Ten times | 354 ms | 0.6 s |
| The base layers alone | Never | | None |

Each freeze came with a peak of the queue, but for one just after the join.

**So it is the product, and not the host.** With no higher layer to try for, there are no peaks. That points at the probes for that layer, though their packets were not told apart on the wire.
A queue of 350 ms makes a frame late, and the viewer then waits for a keyframe.

**Not mended.** Ending a probe sooner changes the packets of every run with an edge, and needs the whole suite of simulations. It is among [the known issues](../../../docs/known-issues.md).
