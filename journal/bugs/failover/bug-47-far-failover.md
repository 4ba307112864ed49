# A far viewer's failover took 3 to 11 s (in part)

Found by the search in simulation, the check on real processes and the audit of tests and documents.

**How it shows.** At 120 ms one way, one viewer in eight has no picture for 5 s after a cut. On real processes, with `--max-asymmetry 2`, it took 5.2 s at a round trip of 380 ms. In a later run 8 of 106 were late, the slowest 8.4 s, and a drain froze one viewer for 5.9 s.

**Cause.** The hop between relays uses up the top keyframe's margin. Only a climb checks that, and `feed/latelayer.go` waits for four late keyframes. On real processes a waning credit, below, is another cause; what is left there has not been traced.

**Tried first.** A trial in which two late keyframes suffice gave 2.8 s, but still 3.2 s on two seeds of four.
In another, one sufficed on the layer that a viewer had just resumed. On 20 seeds freezes fell from 46 to 17, but late failovers rose from 30 to 52, and breaches of `right_layer` from 43 to 55.

**Fix** (`feed/trial.go`). A keyframe that was only in doubt was replaced by another as doubtful, two or three a second, until one was late. So a resumed layer is on trial for 3 s.
At the first doubt, if the sum of the delays leaves its keyframes no time, it is withheld for 2 s. It is then taken again as any climb is. After a handover only a frame that is late counts: a doubt there cost layers and spared no freeze.

| Eight viewers a seed | no lasting picture in 3 s | off target after 10 s | `base_flows` | `right_layer` | good picture |
|---|--:|--:|--:|--:|--:|
| `far-failover`, seeds 1-20 | 18, now 0 | 12, now 15 | 46, now 5 | 43, now 19 | 89.5%, now 89.4% |
| Seeds 21-60 | 39, now 2 | 16, now 27 | 92, now 10 | 77, now 29 | 90.3%, now 89.8% |
| Relays 30 ms apart, 20 seeds | 9, now 0 | 12, now 10 | 13, now 2 | 13, now 10 | 92.8%, now 90.0% |

To set the layer aside with no doubt at all spared no more, and cost 4 points of good picture.

**What it cost.** Such a viewer is a layer lower, often until the camera has followed it, 6 s later.

**Test.** `TestAFarViewerWhoseKeyframesJustMissStillFailsOverInTime`. It was not run again on real processes, and does nothing for the credit below.

**What is left.** `far-failover` is still expected to fail, on about half of its seeds, for viewers who are a layer low after 10 s. Most had never had the top layer: at 6 Mbps and 125 ms each way,
its keyframes cannot be proved to be on time. The two that were late froze by a climb, 1.3 s after their failover.

## A credit that wanes

With `--max-asymmetry`, far viewers also drop a layer or freeze half a minute after a failover. That is [still open](../ages/far-credit-renewed.md).
