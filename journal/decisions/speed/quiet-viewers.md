# Quiet viewers, longer turns, and what a busy relay has left

**The problem.** A core carried about 660 viewers on the fleet's thin links. The kernel and the cipher alone would allow 2,500.
With [whole frames](a-frame-at-a-time.md), a count of each second of 300 such viewers showed 9,900 sends of video, 3,400 small sends, 7,400 datagrams from viewers, 6,000 decisions and 900 turns.
Nearly every one of those datagrams said that nothing had happened.

## Each change by itself

Viewers a core, by `scripts/bench-veth --cores 1 --settle 24s --measure 15s`, with 300 offered. All seven relays ran at once, on four cores each of an idle machine, three times.
Each row adds to the one above. Reports were cut from 30% load in these runs. Every promise held in all 42.

| | `--mix field` | gain | `--mix top` | gain |
|---|---|--:|---|--:|
| `5e48cfb0` | 679, 593, 659 | | 537, 481, 570 | |
| `038b6b1f` | 691, 614, 664 | 1.02 | 556, 513, 628 | 1.07 |
| whole frames | 796, 699, 787 | 1.15 | 557, 513, 597 | 1.00 |
| fewer reports | 947, 824, 928 | 1.18 | 565, 513, 621 | 1.01 |
| turns of 4 ms | 1,042, 943, 1,042 | 1.12 | 597, 545, 677 | 1.06 |
| fetching Pion's SRTP state ahead | 1,084, 964, 1,079 | 1.04 | 603, 559, 685 | 1.01 |
| fetching the session ahead | 1,122, 978, 1,095 | 1.02 | 632, 562, 693 | 1.01 |
| **all, over `5e48cfb0`** | **1.65, 1.65, 1.66** | | 1.18, 1.17, 1.22 | |

Fewer reports gained nothing on the top layer there, since those viewers have one address and were taken for neighbours. That rule is needed for whole frames, whose burst others feel. It is not needed for reports, and was dropped.

## Fewer reports

A report now rides with the Ping, four times a second. What was open is who decides that a link is calm.

| Option | |
|---|---|
| The viewer decides, as in the prototype | The relay must guess which mode the viewer is in, and a probe's first packets wait for the guess |
| The relay names a mode in its Pongs | A change takes up to 250 ms, and may be lost |
| **Each packet says whether its report may wait** | Chosen. Probes, repairs, parity and keyframes say nothing, and are reported as ever. No state has to agree |

The mark is the packet's departure time, by which the viewer sees a queue. A frame's own timestamp would have cost no bytes, but has the camera's uplink in it.
The departure follows the byte at which other readers stop, so it needs no ID in the SDP. It takes 4 bytes, and fits in the longest header that we had.

Only the lease is agreed, by an epoch. A calm viewer sent 4.7 reports a second for 19.8, and its feed made 4.9 decisions for 20.
When a link falls from 8 Mbps to 700 kbps, its viewer has no picture for 0.33 s, for 0.34 with all reports.

We did not skip the estimator for calm reports, as the prototype did. It now runs a quarter as often, and what is left is its work for each packet: 3% of the top layer's profile.

### What it costs a failover

The lease runs from the last packet reported, so it must be 200 ms longer. We expected a failover to take that much longer, and it took 325 ms.
A camera whose relay dies moves after 370 ms, and starts with keyframes. Its viewers used to get there first. Now they came just after, and the next keyframe is rationed.
So on a busy relay a viewer that has failed over may start from a keyframe up to 250 ms old.

| 22 to 28 failovers on each of three seeds, in ms | median | longest |
|---|---|---|
| all reports | 476, 481, 457 | 544, 529, 553 |
| fewer | 802, 780, 792 | 906, 894, 876 |
| **fewer, and a recent keyframe** | 648, 625, 621 | 869, 877, 876 |

That is still a point of good-picture time in a 16 s window. So reports are cut only from 50% load, while frames go whole and turns grow from 30%.
A fleet that can lose a zone is mostly under 50% before the loss, and its survivors go quiet within a second or two of it.

Not built: counting the viewer's bound from its last report (75 ms off the median, and nothing off the worst); reports every 125 ms (a failover 75 ms longer, for about 5% more CPU);
and putting the 200 ms on the standby's credit, which would make every calm picture hang on a second relay.

## What the savings did to an overloaded relay

`TestRelaysThatAreFarTooSlowKeepMostPictures` failed. A relay that is always thrifty meets a fault with its viewers on higher layers, and with no savings left to make.
These are the viewers with a picture, of 330, after a zone is killed, on four to eight seeds. Relays have 40% of their CPU.

| | the mean, from 1 to 23 s | the worst second | later dips |
|---|--:|--:|---|
| before | 272 | 120 to 250 | none |
| with the savings | 246 | **0** to 15 | to 200, every 6 s |
| and only writes that really were late are repeated | 247 | 0 | none |
| and a brimming loop queues newcomers, and lowers layers for them | 294 | 100 to 200 | to 205, on some seeds |
| **and nobody is resumed while writes are nearly stale** | 288 | 100 to 200 | none |

With 50% of their CPU the old relays had a mean of 277, and with 45% they too fell to 11 on one seed of four. The new ones have about 315 at 48%.

- A late write had every feed repeat all that was unreported. For a quiet viewer that is 250 ms, and repairs were 45% of the bytes.
- A loop at 100% took 60 more viewers within a second, and was 350 ms late before it had shed anything. Then every client probed.
- One Advance sends up to 1,000 packets, and on a slow core the last grow stale. That began at 60 ms of lateness, which the loop took for harmless.

What failed:

- **Fewer packets in an Advance, after a late write.** The mean fell to 114. A loop measures its lateness by its turns, and short ones hid its backlog.
- **Queueing newcomers on any saturated loop.** At 55% of the CPU some then waited 5 s, where all had a picture in 2.
- Suspending at once when 200 ms late, and ignoring a deaf spell for parity: no change.

The queue has a price: at 55%, about 15 of 110 failovers take a second or two longer than they would have.

## Fetching Pion's state ahead

Sealing a thin link's frame waited as long for memory as the cipher took: a context, its map, the map's group, the stream's state, the cipher, its salt and its keys.
Pion exports none of them. So their addresses are read once by reflection, and all are prefetched two trains ahead. Nothing is read or written through those addresses.

## Where it stands, and what is in the way

[The figures](../../../docs/performance.md#viewers-for-each-core) are 1.58 to 1.66 times `5e48cfb0` on thin links, for a target of 1.6, and 1.28 to 1.37 on the top layer, for 1.4.
On a faster host, where the same relays were only 42 to 46% busy, they were 1.55 to 1.64 and 1.24 to 1.25.
In another set of three the host was noisy. Thin links gave 1.44, 1.79 and 1.51. On the top layer, at one address and with joins over 15 s, both relays left most viewers a layer low in two runs.

With every relay acting as a busy one, 348 cases of the survey on seeds 121 to 126 broke 30, for 32 before. Smoothness fell by 0.3 points, and the rate by 0.4%.
An earlier build, without the recent keyframe, broke 54 of 580 for 50. `make same LARGEST=8000` found 215 reports the same, and none different.

**One core.** On the top layer half of the time is the kernel's or the cipher's, and nothing else is over 8%. These were counted and not built. The gains are estimates from the profile.

| | sends a second, of 13,000 | gain | why not |
|---|--:|--:|---|
| A Pong and its acknowledgement ride with a frame | 1,200 | 2% | The Pong waits up to 33 ms, which the viewer takes for a queue unless it is told. The frame's last packet must be padded |
| A camera gets 10 reports a second, not 25 | 750 | 1% | Its rate control times the reports, so it needs the same agreement as a viewer |
| A standby pings every 2 s | 150 | 0.5% | A dead standby is noticed later |
| Always setting DF, so that the kernel draws no IP ID | | 1.5% | Narrow routes rely on fragments |
| A profile-guided build | | 4% | [Build time](each-send.md) |

The first four together might bring the top layer to 1.4.

**Eight cores** let in 3,161 to 3,288 for a target of 3,400, at a p99 of 30 ms for a target of 10. `5e48cfb0` let in 2,645, at 21 ms. [Both were traced later](eight-cores.md).
In three profiles the kernel's sending was 26% and sealing 17%, as on one core. Spinning for locks was 2%, and Control 2%, which is 10% of the time for which all eight loops are held. No collection of garbage showed in them.
With 2,400 viewers the p99 is 16 ms. We have not traced which frames are late. The suspects are Control, and a packet's wait for two turns of 4 to 8 ms when one loop reads it for another.
A socket for each loop would remove the second. Late first pictures there are untraced too, and `5e48cfb0` has as many.

Our first eight-core run overflowed the veth, which one thread delivered. It now has a thread for each eight cores.

One case of the survey, `crowds/no-address` on seed 105, collapsed into repairs with these changes. It does so on 1 of 48 salts without them, and on none of those 48 with them.
