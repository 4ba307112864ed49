# When TCP's window is not the link

**The problem.** On a clean link 90 to 120 ms away, a drain froze WebSocket viewers for 400 ms, and ten seconds after a kill they were still a layer too low. Viewers on UDP
beside them were not. On a near link with 0.5% loss they missed the top layer for minutes. One cause lay under all three: video or a probe met a congestion window that was sized
to what the connection had carried before, and the wait was read as a full link. After one kill, 3 Mbps was taken for 390 kbps.

All figures are the Go viewer's, with the ideal encoder, in `sim`, unless they say otherwise.

## A standby's window

It is ten segments, and a round trip of the middle layer at 220 ms is about thirty.

| option | |
|---|---|
| Start on the base layer | Two layer changes at each failover, which `steady` counts. Not tried |
| Pad the standby with full packets | The link has no room for the video twice. Not tried |
| Keep every standby warm | An unused window shrinks within a second, so it would cost each viewer 100 kbps for ever. Not tried |
| Fill the window by the kernel's count | Behind a proxy the window is not our kernel's. Not tried |
| **Empty packets, as many a second as the video's, once the standby may be needed** | Chosen |

Linux's window counts segments, so small ones open it as well as large, for a tenth of the bytes. That does claim room which this connection has not carried.
But the viewer's other connection has just carried it across the same link, and the feed has congestion control of its own.
The viewer's Proof is the signal: it comes at the start of a handover, and a quarter of a second into any silence, while a lease is still being waited out. So only a kill pays for the wait.

Breaches in 8 seeds of a kill, a pause, a cut and two drains, with 20 viewers on clean links of 0.4 to 10 Mbps and 10 to 120 ms one way:

| | breaches | slowest failover |
|---|--:|--:|
| no fillers | 218 | 2.55 s |
| fillers, but a failover does not wait for them | 4 | 3.13 s |
| it waits until the window holds two round trips of video | 0 | 2.88 s |
| **one round trip** | 0 | 2.14 s |

On 32 other seeds breaches went from 795 to 2, and 4 with the change to probes below. The old relay still stops before the new one starts, since a filler is no video, and `one_feed` held in every run.

In real time, `regressions/cold-tcp-standby.yaml`, one run each:

| | breaches | good picture: far, wide |
|---|--:|--:|
| `drill`, before | 22 | 59.9%, 75.7% |
| `drill`, now | 3 | 95.7%, 93.9% |
| Linux's own TCP (`scripts/kernel-drill`), now | 1 | 96.6%, 97.1% |

On the kernel, a cut relay's last frame left at 410 ms old, and was not shown. In `drill` one viewer was 2 s late to its layer, and two froze, for 0.3 and 1 s, a second after a cut had healed. One did so before, too.
That was the stale video which `drill`'s proxy still held, and is [since mended](one-feed-over-tcp.md#behind-a-proxy).

## A probe's window

After a loss the window fits the layer being sent, and grows by a segment a round trip only while it is full. A probe for the next layer read that as the link's rate, and the next was put off for many seconds.
The lossy viewers of `only-tcp-faults.yaml`:

| | seeds | good picture | `failover` | `right_layer` |
|---|---|--:|--:|--:|
| as it was | 1-8 | 70.6% | 35 | 23 |
| whatever waited for the window is left out of the estimate | 1-8 | 70.5% | 45 | 16 |
| the same, but not a probe's packets | 1-8 | 59.6% | 56 | 24 |
| a probe is interrupted behind any backlog | 1-8 | 62.1% | 71 | 20 |
| as it was | 101-116 | 74.6% | 64 | 38 |
| a probe is interrupted behind 10 ms | 101-116 | 87.3% | 41 | 18 |
| **20 ms** | 101-116 | 92.2% | 15 | 17 |
| 35 ms | 101-116 | 76.0% | 62 | 37 |

The gain is narrow in that constant, which was found on this one link. We think that below it every probe is interrupted, and above it a probe has already failed. Over links of 1 to 8 Mbps
(8 seeds, 6 viewers each) it is near a draw. At 0.5% loss good picture rose from 92.3% to 94.6%, but the frozen share from 0.71% to 0.93%. At 1 to 2% it fell from 96.5% to 94.9%.
Through five faults on 3 Mbps at 0.5% (32 seeds) it fell from 92.4% to 89.6%, with both changes.
Clean links did not change, but for one freeze behind a shallow queue.

## What remains

- `only-tcp-faults.yaml` holds on its own seed, but other seeds average two breaches, all on its lossy link. Reno's window there carries little more than the top layer, and two losses close together cost it.
- Only a WebSocket is warmed, not ICE-TCP, and only the default policy was measured.
- No browser was measured.
