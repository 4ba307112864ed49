# With `--max-asymmetry`, a far viewer's failover took 3 to 8 s

**Found by** an independent check on real processes. [Three earlier changes](what-still-keeps-viewers-dark.md#a-failover-at-a-round-trip-of-400-ms) had gained nothing.

**Causes,** from a trace of the feeds on real relays and in simulation.

1. For its first 0.6 s the new relay took the round trip for 100 ms. So it resumed a layer whose keyframes were 6 ms short of time, and even probed above it. Each late keyframe costs such a viewer over half a second.
2. Its [credit wanes](../ages/far-credit-renewed.md), but was tested again only 8 s later, on a layer that had no time for the test.
3. From 400 ms, the round trip passes for a queue when a viewer joins, and a WebSocket stretches its lease. That was kept for as long as two round trips outlasted the usual one: for good.
   It cost 0.6 s, and as much again since the standby's window had gone cold by then.

**Fix.** A viewer who brings a credit starts under the layers that could not bear a test, by the round trip that it tells (`feed/retest.go`). A WebSocket needs a quarter of a round trip more, for its window.
The test runs at once, and the layer is free when it passes, or after 6 s. Nothing is probed before the first reports. A far WebSocket's stretch ends when its round trip shows no queue (`viewer/stretch.go`).

In simulation: eight viewers at 340 to 444 ms, on seeds 101-120, with a kill and a cut. The fault came at 30 s before, and at 60 s now.

| Of 320 failovers | Over 3 s | Slowest |
|---|--:|--:|
| UDP | 0, now 0 | 2.7 s, now 2.0 |
| UDP, with 2 ms of jitter | 1, now 0 | 3.8 s, now 2.0 |
| WebSocket | 55, now 1 | 5.0 s, now 3.0 |
| WebSocket, with jitter | 76, now 7 | 6.5 s, now 4.9 |

Those are the seeds that we worked on. On ten others, with the fault at 30 s in both builds, 26 WebSockets of 160 were late, and now 3 are.
On real processes, with twelve viewers on UDP and one run each, the slowest of 64 failovers took 3.6 s, and now 2.3. WebSockets were not run there.

**What failed.** A ceiling for the selector alone changed little, since it goes by the viewer's proof until the first report. The shorter lease alone took late WebSockets from 69 to 16 with no jitter, but only from 80 to 73 with it.

**Cost.** Such a viewer is a layer lower for some seconds after a failover, and a WebSocket often two. In those real runs 11 were not on their layer within 10 s, for 6. One at 440 ms, whose layer only just has time, stayed under it for over two minutes, for 46 s.
In simulation, through four faults in 150 s on 20 seeds, the good picture fell from 81.8% to 79.4%. Breaches of `failover` rose from 77 to 89, and those of `right_layer` fell from 127 to 69, and of `base_flows` from 133 to 117.

**Tests.** `TestAViewerWhoNeedsACreditFailsOverWithTimeToSpare` and `TestNearlyAllWebSocketsThatNeedACreditFailOverInTime`.

**What is left.** Now and then a WebSocket loses its credit in its first second on the new connection, and waits for a test. Why was not traced. `TestEveryWebSocketThatNeedsACreditFailsOverInTime` is expected to fail.
With jitter, freezes of half a second in the next half minute are as common as before. A drain is unchanged.
