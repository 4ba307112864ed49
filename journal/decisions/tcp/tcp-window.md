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

## Under the new policy

`internal/bwe` began with the same interruption at 20 ms, and did no better. Its prober also wants to send twice an edge for 600 ms, to empty a policer's bucket, and Reno's window
never allows that. So a viewer on the lossy link of `only-tcp-faults.yaml` stayed a layer too low for tens of seconds, and was demoted by any dip that lasted a second.

There are now three rules. None of them asks which congestion control the host uses, only whether packets wait for its window.

- **A probe is clocked by the window.** Its padding is written only while nothing waits, so video is not delayed and the window, being full, grows. It is not interrupted.
- **What the window allows for 600 ms is the connection's rate**, to within a tenth, and no bucket is searched for. That is about one rise and fall of the window.
- **A dip is no congestion, but a window that is nearly always too small is.** GCC cannot see the second, because the feed keeps the wait from growing.

We used two scenarios. One is the three lossy viewers of `only-tcp-faults.yaml` by themselves, on seeds 1-48. The other is a mix of 14 viewers through one kill, on seeds 1-16: clean, with a 30 ms queue,
with 0.1, 0.5 and 1.5% loss, behind a policer, and on links that fall.

| | lossy: runs that broke a promise | good picture | mix: good picture | frozen | behind a policer: good picture |
|---|--:|--:|--:|--:|--:|
| a probe is interrupted, and a dip may last 1 s | 42 | 88.3% | 94.7% | 0.61% | 80.9% |
| clocked probes, a proof of 600 ms, and dips of 3 s | 25 | 95.0% | 94.9% | 0.88% | 71.0% |
| and a probe that the window held back sets an upper bound | 27 | 94.9% | 95.4% | 0.90% | 71.4% |
| **and a dip is judged by how often the window is short** (every second seed) | 15 of 24 | 95.1% | 96.4% | 0.87% | 89.7% |

The mix is frozen more than it was, since more of it is on the higher layer that the promise asks for.

**What did not help.** A proof of 200 ms let a lucky window through, and the mix broke `steady` 48 times, against 6 with 600 ms. A proof of 2.4 s after a layer had failed changed nothing. Nor did leaving
the packets behind a retransmission out of the noise, or not checking the layer's own edge. To start each probe at its full length froze the far viewers of `regressions/cold-tcp-standby.yaml` on 7 seeds of 8.

**The freezes that are left.** Held on the top layer with no probes at all, the lossy viewers are frozen 0.5% of the time, and `right_layer` allows them 1% of as little as 46 s. So the scenario still
breaks on about half of all seeds. In each freeze that we read, four or five segments were lost within half a second, and the window fell to a third of what the layer needs. We tried these, on 64 to 128 viewers each:

| | frozen |
|---|--:|
| as it is | 0.49% |
| pacing at twice or six times the layer's rate, to keep the window larger | 0.51%, 0.55% |
| letting 20 or 100 ms wait in the kernel, and not 50 | 0.65%, 0.76% |
| asking for a keyframe once the feed is 120, 80 or 50 ms behind | 0.57%, 0.81%, 0.96% |

We had expected the last to be the cure. But the top layer's keyframe takes over 200 ms through such a window, and so is a freeze itself, where the backlog would often have cleared.
The simulator has only Reno, so none of this was measured with CUBIC or BBR.

## Dips

Frame by frame, the freezes on that link had four causes that were the feed's own. `feed/dip.go` mends them.

- It let 50 ms wait in the kernel however old the frame was. One more loss then had the connection [reset](../../bugs/tcp/bug-29-stale-frames-over-tcp.md), which costs a failover. Now less may wait as a frame nears its deadline.
- It judged a frame by the link's rate, and so asked for a keyframe only as it gave up. The window then stood idle for the 100 ms that the camera took. Now it asks while 60 ms are left, by the kernel's backlog.
- It sent frames ahead of a waiting keyframe, and they used up that keyframe's time.
- It gave a keyframe up near its end, on reports of a queue that had gone, when the next could not be had for 330 ms.

Four viewers on that link for 200 s with no fault, counted from 20 s. A stretch is any 48 s of one viewer, and fails if over 1% of it is frozen or on a lower layer, as `right_layer` would have it.

| | seeds | stretches that fail | frozen | frames skipped outside a freeze | moves to another relay, a run |
|---|--:|--:|--:|--:|--:|
| before | 24 | 27% | 0.59% | 0.45% | 1.2 |
| the first three mended | 66 | 16% | 0.42% | 0.93% | 0.05 |
| **all four** | 66 | 13% | 0.36% | 0.99% | 0.03 |

So part of the gain is a stutter in place of a freeze, and the cameras make a fifth more keyframes. At a round trip of 150 ms the last three rules made things worse, so they act only on near paths.

**Checked since,** by measures that know no limit for a freeze. With 0.5% loss the harmonic frame rate is 23.9, for 22.4 with none of the four rules and 23.6 with the first alone (24 seeds).
So the gain is true, but most of it is the first rule's, which spares resets; the others mostly turn gaps of over 200 ms into shorter ones. The keyframe budget held throughout, and falls of capacity ran the same with and without.

With 1.5% loss the last three did harm: viewers kept going back to a layer that the window could not carry, and were frozen 1.2% of the time, for 0.6% with the first rule alone.
They now stand aside while TCP sends more than 0.8% of its packets again, which makes that 0.7% (30 seeds). `TestOverTCPAWindowThatLossKeepsSmallIsNoDip`.
On the kernel's TCP with that loss, 12 runs of 14 were then frozen under 1% of the time. The other two had 4.5 and 7%, and much more time on the top layer; we did not trace them.

**What did not help.** Asking 110 to 190 ms ahead, since more of those keyframes are late themselves. Pacing faster. Not slowing for what is unreported. CUBIC's cut to 0.7 and its slower growth, in the model of TCP.

**What is left.** The layer needs a window of 12 segments, and Reno's mean there is 17. Three losses close together leave it near 5, through which the 58 kB keyframe takes over 200 ms, and the frames without it fall behind.
To bridge that on a lower layer would count against `right_layer` just as much, and against `steady` too. A second connection to the same relay would even out the dips, and was not tried.

## A wait that was not the window's

With the new policy, the test that puts Chromium behind the kernel's `tbf` with UDP blocked stayed on the base layer for 20 s in 9 runs of 14. `sim` and `drill` never showed it.
There the bottleneck is the relay's own interface, and Linux keeps bytes in the socket while that has a queue, however large the window. We counted any unsent bytes as a wait for the window,
and a probe that has waited for the window gives no upper bound. So the prober asked about the top layer for ever, and never about the middle one.

The shell now reports a backlog only when a window is nearly full. In ten runs of ten the viewer climbed within 1.5 s of its first picture.
