# Links that fade without stalling

**The problem.** The [estimate from frames](frames-are-probes.md) waited for two stalls. On eight recorded drives that only fade it was never on.
Each fade then cost a wait of up to 17 s, or passed for a hidden crowd, and the worst 1% had a good picture for 85% of the time.
With the estimate always on they had 97%, but `steady-sweep` fell to 17%. So the work was to tell the two kinds of link apart.

The drives are from D. Raca, D. Leahy, C. J. Sreenan and J. J. Quinlan, "Beyond Throughput, The Next Generation: A 5G Dataset with Channel and Context Metrics", MMSys 2020 (`uccmisl/5Gdataset`).
They have one rate a second, so what happens within a second is made up. Four were tuned on, evenly served and with made-up roughness. Four were held back.

## What was built

`capacity/pairs.go` reads the bottleneck's own rate from packets that waited behind each other, with a standard error. It sends nothing.
`capacity/drift.go` says that a link fades once that rate has moved by a fifth three times in 10 s, has ranged by a factor of 2.6, and has been under 4.4 Mbps.
The frames' estimate is then used, and a suspicion of neighbours sets no ceiling. Probes take over after 20 s at one rate, until the next move.

## Options

Each rule was first tried on dumps of every packet's fate, for 13 kinds of steady link with 24 viewers each, and later for 20 scenarios that had gone wrong.
Times are the median until the link is found, on three of the drives.

| Reading | Found after | Steady links that passed for fading |
|---|---|---|
| Packets sent at the same instant | 43 to 102 s | Shapers and fair queues |
| Packets within 2.5 ms, whether they waited or not | 19 to 30 s | Those, downloads, Wi-Fi and batches |
| A regression of the gap on size and spacing, over all that waited | 11 to 33 s | Fair queues, downloads and bursts |
| **Packets within 2.5 ms that waited** | 5 to 16 s | 3 viewers, on fair queues and beside downloads |

Each guard then cost a little time, and the finished rule needs 10 to 30 s.

| Guard | What went wrong without it |
|---|---|
| Half of a pair's spacing may be other traffic's | 28 viewers passed for fading, and 8 with it: jitter, bursts and fair queues |
| A known crowd resets the rule | 164 viewers, and 46 with it |
| Three moves within 10 s | Links that step every 15 to 25 s |
| Moves within 500 ms are one | One step counted twice, by the reading that straddled it |
| Jitter counts toward the error | RFC 8867 §5.1 |
| A lone packet must be slowed too, and the range is 2.6 for 2.05 | Most of a crowd behind a fair queue, before it had found itself |
| Under 4.4 Mbps, and under a shaper's rate if probes have found one | A hotel's shaper behind jitter, in two cases of the survey |

What each part gains, as the worst 1% of two seeds on the four drives that were tuned on. Luck alone moves it by about a point.

| | Even | Rough |
|---|--:|--:|
| Before | 85.2 | 85.9 |
| Only packets sent at the same instant | 93.3 | 93.1 |
| Packets that waited, with few guards: 19 of 176 small scenarios moved | 98.3 | 96.1 |
| With the first five guards: none moved | 96.4 | 95.7 |
| With the test of lone packets, and a memory of two minutes, at a range of 2.05 | 96.7 | 95.4 |

The price on the even drives is 0.3 points more time with no picture, and 1.15 more changes a minute, for a fifth more video. [Performance](../../../docs/performance.md#links-whose-rate-varies) has the held-back drives. On the same seeds they had 87.9%, 3.59% with no picture, 1,788 kbps and 3.81 changes before, so the targets of 95% and 3.6% are both missed. The held-back HSPA+ traces had 94.8%, and have 94.1%.

## What failed

- **We took a frame for a burst.** Its packets cross the camera's uplink, and reach the relay a millisecond apart. Our first dumps had jitter on the uplink, which bunched them and hid that.
- **We checked only the small scenarios.** The crowds are in the large ones. A fair queue's rate for one flow truly moves, with the number of busy neighbours.
- **The test of lone packets is not complete.** Viewers of one camera get each frame at the same moment, so a frame's first packet waits its turn too.
  In `restart-in-a-crowd.yaml`, one or two of 29 viewers pass for fading on some seeds, with readings like those of a real drive. No broken promise has been traced to that.
  Only the relay can tell, by seeing that several viewers' links move together.
- **Vetoing a link that seems to carry a download** delayed real fades by up to 20 s, since a fade raises the queue as TCP does.
- **Forgetting a link that had settled** lost it at the first fade after each fast stretch, in which no packet waits and there are no readings.
- **We hoped to end with one estimator.** Frames still cannot see a bucket or place a link at a layer's edge, so the probes stay, and this adds a second way into the frames' estimate.

## Fast links with rare fades

The worst viewers were then on fast drives that fade about twice a minute. A fast link gives pairs only in its fades, so three moves never came within 10 s, and the range was forgotten between fades.
A viewer's link now has 18 s for its moves, and keeps its range for 45 s. These are the worst 1% on the rough drives that were tuned on, as means of three or four seeds. Dark time and changes of layer stayed within 0.05.

| Time for the moves; for the range | Worst 1% | |
|---|--:|---|
| 10 s; 10 s | 91.4 | Before |
| 10 s; 60 s | 94.0 | |
| 18 s; 18 s | 95.4 | |
| **18 s; 45 s** | 95.9 | |
| 25 s; 25 s | 95.7 | RFC 8867 §5.3 passed for fading, and lost 13% of its video |
| 30 s; 30 s, for cameras too | 96.1 | An uplink that relapses every 15 s changed layers 26 times, where following each relapse makes 20 |
| Three different rates within 30 s, however long apart the moves | 95.0 | More to explain, and more dark time on links that step |
| The frames' estimate always | 97.4 | The most that any detector could give |

Cameras keep 10 s, since even 18 s left a stepping uplink a layer low. A higher trust in even links (0.9 for 0.78) gave 94.7 by itself and 6% more video, but with more dark time and more changes, so it was not taken.

On the held-back drives, seeds 901 to 905 went from 92.4% to 94.6%, and seeds 911 to 915 had 94.7% with and without. Dark time did not change. **The target of 95% is missed.**
