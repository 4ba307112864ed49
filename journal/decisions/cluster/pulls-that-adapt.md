# Pulls that adapt

**The problem.** A pull sent every layer that was wanted, whatever its link could carry, and had no parity. [A thin link](../../bugs/failover/a-thin-link-between-relays.md) left its viewers dark.
With 0.5% loss over 200 ms, viewers behind a pull were frozen for 21 to 22% of the time, since no repair can come in time.

## One Link

`feed` and `upload` each had their own pacer wiring, ledger, log of sent packets, queue of repairs, and writers of video, repairs, parity and padding. `send.Link` and `send.Stream` now hold those once.
What to repair, how much parity to plan and how fast to pace are still two policies, since merging them would have changed every viewer's packets. The step added 663 lines and deleted 655, tests included, and left 149 reports the same.
One differed at first: a pull's gauge had been the zero value, with a round trip of 0, and a new one presumes 100 ms.

## A pull is an upload, once its link shows a limit

A pull now reads reports, and has the camera's governor. Two things differ.

- **It is not paced until it must be.** Its packets come paced by the camera already. Pacing them again at twice the pulled rate would stretch a top keyframe from 44 ms to 63, by arithmetic.
  So they leave as they come, until an overflow, a queue of 30 ms, or a bottleneck under 2.5 times the video. It is then governed until 30 s have passed with no such sign and no layer shed.
- **It carries a set of layers, not the lowest few.** To offer a layer takes room for it beside the lower ones that are wanted.

On a clean link this costs 8 bytes a packet and 25 reports a second. `BenchmarkAFrameOnACleanPull` went from 1.7 to 3.0 µs for 13 packets and a report, in one run each: 0.1 µs a packet.

`thin-backbone` keeps `base_flows` on 221 seeds of 221, with 0.03% frozen. It still breaks `right_layer`, since the checker knows that the camera's own relay had seats.
Moving those viewers there was not built: if the thin link is that relay's own uplink, every copy would send it its viewers.

## Many pulls on one link

Twelve cameras and 24 viewers, on a link that falls from 80 to 25 Mbps for 90 s. Every middle layer fits. Three seeds each; the first row has two.

| | Frozen | Layer changes a minute |
|---|---|---|
| No control | 28 to 36% | 3.5 |
| A governor for each pull | 11 to 14% | 6.2 to 7.5 |
| And no queue is taken for TCP's; pulls climb in turn, leaving a fifth of the others' rate; those with more layers shed first | 1.5 to 2.2% | 2.3 to 2.7 |
| And a pull forgets what it proved once the others have grown; none climbs past 70% of the bottleneck | 0.00 to 0.06% | 0.9 |
| And a probe keeps its turn; a load that failed stands in for the bottleneck for a minute | 0.00 to 0.06% | 1.2 |

The guess was that governors would move in step. What they did was worse: each took the others for TCP, since they gave way, and so claimed half the link with no probe.
The fourth row hid a mistake: a turn ended before its probe did, so hardly any pull climbed back when the link returned.

With the last row, a queue of 6 ms gave 0.1 to 0.2% frozen, a policer 0.0 to 0.1%, a fall to 10 Mbps 0.5%, and 30 Mbps of steady other traffic 0.0 to 0.5%. Behind the policer few pulls were back on top within 40 s of its rise.
Two TCP flows on 150 Mbps froze nobody. Pulls of different pairs of relays that share one link do not take turns with each other, and that was not measured.

## Parity

The first run with parity changed nothing: neither shell offered its payload type for a pull. With it, far viewers' freezes fell from 22% to 0.3%, for 19% more bytes between regions.
A pull over 60 ms long presumes some loss for its first 2,000 packets, or its first loss would freeze a whole region.
