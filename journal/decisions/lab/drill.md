# The drill, and how far it agrees with the simulator

**The problem.** A simulator proves nothing about sockets, threads and signals. We need the same scenario on real processes,
without root, with a record that does not come from the relay.

## Every packet through one process

Namespaces and `tc` need root. Handing clients a fake socket would leave their real one untested, and do nothing for the
backbone or a browser. So there is one mechanism for all: an HTTP round-tripper that swaps each SDP answer's candidate for a
UDP tunnel (`lab/link`). It costs two more system calls a packet. In return each session has a socket of its own, so the tap
knows whose packet it sees; SRTP's header is in the clear; and on loopback the kernel's stamp is the true send time.

Relays are called `relay-N.example` and not by their ports, because cameras are placed by hashing the name. With the same
names, `sim` and `drill` put the same cameras on the same relays.

Whole scenarios below were run on otherwise idle 8-core VMs, which differ in speed by up to a factor of two. On a shared 32-core machine at a load of 12, the drill declared itself
too busy (one packet in a thousand 83 ms late), which is what that verdict is for.

| `steadycast drill` | viewers | cores for links and clients | 99.9% of packets on time within |
|---|---|---|---|
| `steady-sweep.yaml` | 120 | 2.0 | 1 ms |
| `relay-faults.yaml` | 240 | 3.2 | 1 ms |
| `office.yaml`'s links, with 40 cameras and 3 relays | 400 | 4.0 | 8 ms |

## `steady-sweep.yaml`, side by side

At b460395 with the first stall fix below, seed 1, `--record` for both.

| | `sim` | `drill` |
|---|---|---|
| promises broken | 0 | 0 |
| frozen; good picture, worst 1% | 0.00%; 100.00% | 0.00%; 100.00% |
| frames delivered | 1,213,117 | 1,213,273 |
| mean rate | 1,574 kbps | 1,581 kbps |
| first frame, p50 and p99 | 601 ms, 1.30 s | 586 ms, 1.15 s |
| to target, p50 and longest | 2.43 s, 4.47 s | 2.50 s, 13.93 s |
| frame age, p99 | 148 ms | 146 ms |
| padding | 1.24% | 1.39% |

From 30 s on, 119 of the 120 viewers were on the same layer in both, for every frame. The other, `any-63`, has 1.46 Mbps,
where either layer will do: it took the middle layer at once in the drill, and only near the end in `sim`. That
one viewer is the whole difference in the mean rate.

- **The longest climb** is a probe that failed by chance and was tried again. An earlier pair of runs (aad32e3) had 9.35 s
  in `sim` and 8.95 s in the drill.
- **First frames** come a little sooner in the drill. `sim` charges for a TLS handshake, and the drill's relays speak
  plain HTTP.

## What a stall showed

The first `relay-faults.yaml` drill kept `failover`, `one_feed`, `fresh` and `decodable`, and froze 61 times where `sim` froze 7,
from the 120 ms stalls on. Reading one viewer's frames out of the record gave four causes.

1. **A guess was taken for a loss.** A viewer that hears silence in mid-frame asks for the next packets. After a stall they
   were only late, but too old to repair, and the feed gave up a whole stream. Now only a report can end one. With 120 viewers
   through 14 stalls in `sim`, freezes fell from 34 to 2.
2. **A waking relay asked for what lay unread in its own socket**, about 40 packets a camera, which then held up new frames
   on the uplink by 50 ms. Silence now counts from the read. We first blamed a full socket buffer.
3. **A stall can fall between deciding and writing.** The shell drops what is then stale, and the repair waited for the
   viewer to notice. `sim` cannot show this, since its turns take no time. The feed now repairs those packets unasked: the first
   repair left 84 ms after waking at the median, and now leaves after 3 ms (60 viewers, two stalls a second for 32 s). A run of stalls hides the
   gain from the checker, because the viewer's playout delay rises after the first.
4. **A keyframe caught by the stall, on a tight link, is refused.** One was about 325 ms old, and over 390 ms by the clock's
   bound, which must assume that all of each round trip was spent on the way here. This is the price of never showing a late
   frame. We can only make such keyframes rarer. A failover asked for all three layers' at once, and so left their periods in
   step for ever, with the top one 30 ms older each time; the publisher now moves them apart. Over `sim` seeds 1 to 24 that took
   `base_flows` from 106 violations to 31, but the drill's gain was small. Bringing forward a keyframe that was nearly due did more.
   What cured it was to [ask for another on waking](../ages/late-frames.md), so that the refusal is no freeze.

## Every run of `relay-faults.yaml`

`decodable`, `fresh`, `failover`, `one_feed`, `safe_restart`, `steady` and `keyframe_budget` held in all of them.

| commit | violations, by run | longest failover | what had changed |
|---|---|---|---|
| aad32e3 | `base_flows` 61, `right_layer` 2 | 2.32 s | |
| b460395, patched | `base_flows` 852, `right_layer` 103 | 2.00 s | 1 and 2 fixed; but `slow_feedback` now froze viewers, in `sim` too |
| 657ff94 | `base_flows` 31, 12, 22; `no_phantom` 1, 3, 1 | 2.87 s | that fixed; 1 still open on this commit |
| 7a9897b | `base_flows` 9 | 1.31 s | 1 and 3 fixed. Other work shared the machine for two minutes, so it does not count |
| 7c21a43 | `base_flows` 16, 11, 14 | 1.37 s | |
| 8dfaf4c | `base_flows` 13, 8, 13 | 1.34 s | layers' keyframes moved apart |
| f4d9870 | none, none, `base_flows` 1 | 1.31 s | keyframes brought forward |
| eb65477 | `base_flows` 1, 2, 1 | 1.31 s | |
| 0a9de2e | `steady` 2, `base_flows` 2 | 1.27 s | standbys vouch for a lease; the viewer keeps a frame in hand |
| f2eebdd | `steady` 2, `failover` 1, `base_flows` 1 | 1.19 s | |
| f629cc3 | `base_flows` 1, none, 2 | 1.33 s | the drill's links keep a train in order |
| c5d090e | none, none, none | 1.36 s | the feed [asks for a keyframe on waking](../ages/late-frames.md) |
| 11e1bfe | none, `base_flows` 38 | 1.19 s | only two runs |
| 5763e8c | none, none, none | not noted | an even pace makes up for late wakes |
| 58557ee | `base_flows` 11, none, `base_flows` (not counted) | 1.18 s | |
| 4919599 | none in four; `right_layer` 1; `right_layer` 1 and `base_flows` 4 | 1.24 s | a relapse as a cut heals sends no camera away. Six runs |

**The goal of three clean runs in three was met at c5d090e.** Until then up to two freezes a run were left, of 320 to 370 ms, and the one
that we traced was cause 4. In those three runs the worst 1% had a good picture 99.26% of the time or more, and 685 to 708 failovers
took 0.59 s at the median and at most 1.18 s at p99.

**It did not stay met.** In the second run at 11e1bfe, viewers of at least three cameras froze for 245 to 300 ms, half a second after their
relay's cut from the cluster had ended. The 20 that the report lists were all on that relay, within 50 ms, and the drill had kept up.
We guessed that it had stood still, and were wrong. It came again twice at 58557ee, and the logs showed that [its cameras had fled](../failover/cut-off.md#a-cut-heals-by-fits).

None of the six runs since has had that, but only four were clean. In both others one viewer, whose 1.386 Mbps is 2% short of the middle
layer, was on it for 7 s. One also had four freezes of about 0.3 s. We have traced neither.

### The drill's own bug

In the two runs before those, the worst 1% had 95.7% good picture, where `sim` gave 99.3%. The record showed distant viewers
restarting on the base layer, at a relay that knew nothing of their link. Their proof had been overtaken by the Ping that followed it.

The three had left in one system call, so the kernel stamped them alike. Turning that stamp into monotonic time errs by some
nanoseconds, and a link that only delays delivers by time: a train of 26 came out as `zyvbxlnoqdfgtcewmapishkjur`. A socket's
times now never run back, and the worst 1% is 99.2%. Every earlier drill had this on its plain links, which are mostly the way back.

## Other scenarios

| | first run | at f7c95dd |
|---|---|---|
| `changing-links.yaml` | `right_layer` 1, `base_flows` 1 (8f1b77b) | all held; worst 1% 99.79% |
| `noisy-links.yaml` | `right_layer` 11, `steady` 11 (aad32e3) | `right_layer` 1, a climb 7 s late after a download; worst 1% 99.26% |
| 400 viewers on one uplink, halved at 120 s | oscillates; worst 1% 66.02% (aad32e3) | all held; worst 1% 100.00% |

At `5763e8c`, once each, `steady-sweep.yaml`, `noisy-links.yaml` and `changing-links.yaml` held every promise. Their worst 1% had a good picture
100.00%, 99.75% and 99.85% of the time.

At `58557ee` the 400 viewers held every promise over five relays too. Video filled 81% of the uplink, and the median viewer never changed layer.

Once viewers padded together, the 400 made bursts that the slowest of our VMs could only just carry. Giving the links a loop for
each core, not each fourth, took its p99.9 lateness from 11 ms to 6 ms. On faster VMs it was 2 to 4 ms either way.

## A pace that only a real clock could slow

On real relays about one viewer in a hundred, on a 6 Mbps link with 1% loss, had frames that were steadily 130 to 310 ms old where 100 is
usual, and froze every ten seconds. The link's queue was empty, so the backlog was ours. Such a link can be taken for one whose queue holds only a packet
or two, and is then paced evenly: no credit is kept for time not used. In `sim` every wake is on time. A real one is a little late, and
so the pace fell under the layer's rate. The pacer now makes up for a late wake (`5763e8c`). Of 200 such viewers, two had a median age of 125 and 233 ms
before, and none had over 119 ms after. That is too few to prove it gone.

## Faults that overlap, on a good host and a bad one

A second harness and checker, which share no code with ours, ran four relays and 112 viewers through 29 faults in five minutes, many of them at once.
At `v0.1.0` it first broke half the promises, and delivered three frames up to 429 ms old, on a VM that stalled 212 times. To tell a bad host from
a regression we ran the same plan on six VMs at once. These are all six runs:

| | `d6802c2` | `v0.1.0` | `v0.1.0`, on that first VM |
|---|---|---|---|
| CPU taken by the host, of 2,400 s | 1, 269, 3 s | 1, 7 s | 1,164 s |
| wrong or late frames, two feeds, unsafe restarts | none | none | none |
| failovers over 3 s, of about 1,050 | 3, 3, 2 | 0, 0 | 10 |
| lossy viewers frozen at a handover, of about 50 | 11, 13, 13 | 1, 0 | 15 |
| freezes on clean links | 14, 0, 0 | 8, 0 | 42 |
| `right_layer` | 6, 1, 0 | 0, 1 | 26 |
| `steady` | 1, 1, 0 | 0, 1 | 0 |
| `no_lockstep` | 0, 4, 1 | 0, 0 | 0 |
| joins over 2 s | 1, 2, 1 | 1, 1 | 2 |

So it was the host. But no run was clean, and with half its CPU gone the system keeps
its frames whole and little else.

The eight freezes came during a drain, and their record is gone. The plan kills a draining relay's standby for 3 s, and in a run whose record we have, several
viewers froze for 0.3 s, a second after it came back. Written as a scenario, that [showed a bug](../publishers/one-track-many-writers.md) with the same marks, now mended. We have not run the plan again.
The three late frames are [most likely the harness's own](../ages/frame-age.md).

Six more plans, with 52 to 160 viewers each, were run by an outside harness at `213c20d`, `769ff8a` and `3f579e4`. Of 4.2 million frames each time, none was late, undecodable
or doubled, and no restart was unsafe. The first found [ghosts at a named site](../shared-links/named-sites.md#ghosts). They also found these:

- **One failover took 5.43 s**, in the last of those runs, with NATS down, one relay paused and another full. The other two accepted the viewer again and again, and sent it nothing. [It had asked for a promise where it needed a seat](../failover/warm-standby.md#a-promise-refused-where-there-was-a-seat), which is mended.
- Also in the last, a named site was over 85% for 4.9 s after two pauses that overlapped, and one viewer then sat on the base layer for 12 s.
  [A guess made while NATS was down had never been withdrawn](../shared-links/named-sites.md#allowed-and-not-counted), which is mended. In one more run of that plan, at `4c8ce28`, nobody at the site changed layer after the first 30 s.
- When the whole machine stalled for 50 to 150 ms, links and viewers included, some viewers froze and some were demoted, for up to 41 s. The record cannot clear the relay of that.
- A viewer who changed address during a drain's handover froze for 0.29 s. [That is mended](../layers/new-address.md#during-a-drain) up to 30 ms one way, and rarer beyond.
- A join on a lossy path of 110 ms took 2.1 to 2.4 s.

Those plans and a seventh, on full relays and newcomers during faults, were run at `59d6408` and, after the last changes, at `8ee67e2`. Of 4.5 million frames each time, none was late, undecodable or doubled, and no restart was unsafe.
The first of the two found [a demotion as stalls ended](../../bugs/layers/a-relay-that-lags.md#when-the-stalls-end) and [a failover of 3.09 s](../clients/slow-joins.md), and neither came back. In the second, every failover that had a relay to go to was within 3 s. What it still found:

- Three joins of 1,077 on lossy links took 2.01 to 2.53 s.
- With NATS down, newcomers to a full named site waited up to 14 s for their layer (21 s in the first), and two others changed layer. We mended only the documentation, which had promised more.
- 26 freezes, and probably two demotions, came when the whole machine stopped for up to 170 ms.

## A relay that is really short of CPU

`steady-sweep.yaml` for 100 s at 8f1b77b; from 40 s to 80 s, `taskset` pins the relay to one core with some busy loops.

| busy loops | the relay used, of the core | frozen | layer changes a minute | promises |
|---|---|---|---|---|
| 1 | 15% | 0.00% | 0.44 | all held |
| 4 | 17% | 1.20% | 0.43 | `base_flows` and `right_layer` broke, by freezes |

Starved, it drops late frames on the tightest links, and the rate of layer changes does not move: it does not take its own lag for congestion.

## Sixty relays on one machine

`lab/drill/fleet.yaml` with a sixtieth of its clients (300 viewers, 50 cameras), in two parts, against 60 `steadycast relay` processes
on one 8-core VM, a little after `bf68a87`. The busiest relay was killed, and came back after 30 s. One run each:

| NATS | 29 failovers, at most | violations | 99.9% of packets on time within |
|---|---|---|---|
| embedded, each to each | 1.15 s | `base_flows` 13 | 46 ms |
| three servers, one of them killed first | 1.10 s | none | 11 ms |

Nothing broke for being sixty: the cluster formed within 25 s, no message was dropped, and no route after the first seconds but the
dead relay's. The limit is the machine. The freezes that we read came at 36.9, 46.9 and 57.0 s, on the beat on which all viewers pad.
With 600 viewers the load average was 90, and 1% of all time was frozen, though `decodable` and `fresh` still held.

## Judging a fleet

A record has a line for each packet, and the fleet sends a million a second. Bringing those to one place would be the hardest part of
the run. But a viewer is judged by its own events and its camera's, so a part that no viewer leaves is a whole scenario, and is checked as
it runs. What does not add up is the worst 1% and the percentiles. So a part writes what they are made from (`check.Sheet`), and not
its figures. Averaging the parts' figures would have been less code, and wrong just when one part holds all the worst viewers.

## Several machines

Three relays on three VMs with embedded NATS, and 40 viewers and 8 cameras in two parts (64ae8a2): a SIGKILL, a 6 s SIGSTOP
and a 10 s partition of the real network. 78 failovers took 1.15 s at the median and 1.30 s at most. The partition struck 3.5 s
after the scenario said, so the records as written failed `base_flows` and `right_layer` for all 40. With those two `fault` lines set to
the times in the partitioner's log, every promise held.

Then four relays at their full share, on 6-core VMs, with 1,200 viewers and 200 cameras in four parts on 8-core ones: `fleet.yaml` cut to
size, at `c6298ab`, run once. One relay was paused for 5 s, one killed, and one cut off by a partition of the real network, so that
for a time two carried nearly 600 each. The faults struck 0.05 to 0.35 s after their recorded times, and nothing was corrected.

1,345 failovers took 0.73 s at the median, 1.49 s at p99 and 1.90 s at most. `decodable`, `fresh`, `failover`, `one_feed`, `safe_restart`,
`steady` and `keyframe_budget` held. **`base_flows` broke 364 times and `right_layer` 19**, and the worst 1% had 93.3% good picture.

Away from the faults, every freeze came at one of four moments, each on one or two client machines only. A heartbeat that we sent beside
the video, from one relay's machine, stopped for 190 to 270 ms at the two moments and on just the machines where that relay's viewers
froze. So those were outages of the VMs' network, which no scenario told the checker of. It could not see the other two. What is ours is
the price: some viewers then stayed a layer too low for up to 20 s.

The same was run once more at `213c20d`, after [the work on lag](../../bugs/layers/a-relay-that-lags.md). 1,354 failovers took 0.71 s at the median and 1.43 s at most, and the
worst 1% had 99.09%. `base_flows` broke 8 times, and nothing else. All eight were on one client machine, which lost a seventh of its CPU time to its host
and said that it was too busy. The four examples that it kept are freezes of 230 to 430 ms, all at 42 s, on two relays. The heartbeat had no holes this time.

A third run, at `5cb2328`, broke no promise: 1,247 failovers took 0.64 s at the median and 1.53 s at most, and the worst 1% had 99.08%. No machine was held up and the
heartbeat had no holes, so it shows what the system does on sound machines, and not that it has become hardier.

We also tried such holes in `sim`, from 200 ms to a second, dropping packets or holding them. No promise broke. A hold of 300 ms or more can cost a step down and back.

## The whole fleet, on 120 machines

`lab/drill/fleet.yaml` at `8fd36d9`, run once: 60 relays on 6-core VMs, three NATS servers, and 60 parts on 8-core VMs. The plan was to do
this only after the four relays above had passed. They had not, cleanly, but what they missed seemed to be the VMs' network, which no
second try would mend. So this time every relay's machine and every part's sent each other a heartbeat 20 times a second.

A viewer ran with its camera, so every age was read from one clock. Only the kill's time crossed machines, and it struck 63 ms late.
The network allowed 1,200 viewers of the top layer, 4,200 of the middle and 12,600 of the base: 1.9 million packets and 13.6 Gbit/s out.

**Seven promises broke, and the worst 1% had 23.8% good picture.** By part:

| parts | viewers | violations |
|---|---|---|
| 36 | 10,796 | none |
| 22 | 6,576 | `base_flows` 355, `right_layer` 40; on the wire, `fresh` 521 and `one_feed` 50 |
| 2 | 628 | the other 34,356 |

- **The two** were machines that could not keep up, and said so. They lost the heartbeat 1,996 times, from dozens of relays, which
  served most other parts well. Without them the worst 1% is 98.5%. We did not choose them beforehand, so that is no result.
- **No wrong frame was handed over**, even there: `decodable` held for 82.7 million, and the oldest was 388 ms.
- **`fresh` and `one_feed` broke on the wire**, which across machines is seen where packets arrive. Each example that the 22 kept falls in a
  silence of that relay's heartbeat, of up to a second, after which the network let go of what it had held. That is likely all there is to it,
  but only a tap at the relay could prove it.
- **The kill** moved 366 viewers, in 0.65 s at the median and 0.76 s at most.
- **One viewer may show a fault of ours.** `top-341`, on a clean 6.1 Mbps link, froze 55 times from 124 s to the end, on the top layer
  throughout, with no hole in the heartbeat. Next to nothing was repaired, and its frames seem to have been steadily old, as if paced too slowly.
  Its relay was the one that stalled most. The record was gone before we saw this, and brief dips in capacity under short stalls did not
  bring it about in `sim`. It looks like [the slow pace](#a-pace-that-only-a-real-clock-could-slow) that we found and mended just after.
- Other viewers lost a layer for 5 to 8 s after a hole of about 200 ms.
