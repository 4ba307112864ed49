# Where the time goes

## The question

The main job is 10,000 cameras and 60,000 viewers in three unequal regions, with a zone lost at peak. It has never run on real machines.
How long does each phase take there, what do the machines do meanwhile, and why are the last ones last? And are the packets that
[arrived stale or from two relays](../cluster/a-zone-lost-on-real-machines.md) in earlier drills the relays' fault, or the test network's?

One machine of 32 cores carries about a twentieth of those clients. A tenth of the job, on about 40 VMs, will size the machines first.

## The rig

[`lab/drill/world.yaml`](../../../lab/drill/world.yaml), with TLS and tokens and no NATS, on the most that could be had: **256 VMs of eight cores, 159 for relays and 97 for clients.**
It has the target's cameras, viewers and regions, and a fifth watch across regions. It differs from `harrowgate-world` in these ways:

- **The mix of layers is thinner, and the relays are many and small.** 2% have the top layer, 7% the middle and 91% the base. The VMs' network is a tunnel in user space, which drops packets from about 70,000 a second, or 450 Mbps. So the target's 36 large relays cannot be tried here.
- Links are clean and each viewer's own. Nobody hops, there is no crowd of 2,000, popularity is Zipf 0.6 and not 1.2, and no region is lost. One machine must be able to judge a camera with all its viewers.

Viewers join from 5 to 30 s. The 31 relays of one zone are killed at 60 s, and started again at 85 s.

Each second, each VM noted its kernel's accounts of CPU, of waiting for a core, of the disk and of dropped packets, and its relay's metrics. `drill --events` gave each client's sessions and pictures.
A packet socket on each relay's VM took the time of every packet of video as it left. Clocks were compared by echoes, to about 3 ms. One relay in sixteen was profiled three times.
NAT on the relays' VMs gave each session an address of its own.

## The first table

At `571f0def`. **The cluster collapsed about 20 s in, before any fault, and never came back.** 53% of all watching had no picture, and 16,525 viewers never had one.
Its hosts took 17% of the cores on average, and up to 70% of one VM's. A relay has finished a phase when the last of its clients has. Times are in seconds, and a join's are from that client's own start.

| Phase | Limit | Typical client | Slowest 1% | Half of the relays | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| 10,000 cameras connect at once | 0.20 | 0.34 | 2.7 | 2.7 | 4.5 | 4.6 |
| A join, to the first frame | 0.32 | 1.44 | never | 95 | 104 | never |
| The same, to the right layer | 0.6 | never | never | never | never | never |
| The same, to a standby | 0.5 | 15 | never | never | never | never |
| A frame, from its capture | 0.07 | 0.166 | 0.310 | | | 0.371 |
| The zone's loss: picture back | 0.43 | 8.9 | never | 64 | 70 | never |
| Layer back | 0.43 | 38 | never | 54 | never | never |
| Standby back | 0.63 | 40 | never | never | never | never |
| The zone's return: ready | 0.4 | | | 11 | 12 | 12 |
| Half of its viewers back | 1 | | | 16 | 28 | never |

**The limits are round trips, since the CPU that the work needs is far less.** A client's is 40 ms on average. A connection takes five: TCP, TLS, the offer, ICE and DTLS.
A keyframe takes 0.12 s more: the request's round trip to the camera, half a frame's time, and 5 kB across a thin link. The right layer needs about 0.3 s of evidence, and a standby is one more connection.
A frame crosses two links, and waits for its own bytes on the thin one. A failover waits out 0.29 s of a lease, tells the standby, and needs a keyframe. A relay is ready once it has heard the furthest region, in two of its round trips.
At our roofline of 2,500 viewers a core, the job needs 24 cores. The relays took 450.

What the eight cores of a relay's VM did, as the mean of the 62 that share the lost zone's region:

| | Computing | In the kernel, mostly sending | The tunnel | Taken by the host | Measuring | Disk | Idle | Threads waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Cameras connect, 0 to 5 s | 7% | 3% | 8% | 17% | 3% | 0.1% | 62% | 0.4 |
| Joining, 5 to 30 s | 16% | 6% | 15% | 20% | 3% | 0 | 41% | 1.3 |
| The peak, 45 to 60 s | 27% | 8% | 18% | 16% | 2% | 0.1% | 29% | 3.3 |
| The loss, 60 to 63 s | 28% | 8% | 18% | 16% | 2% | 0.1% | 29% | 3.7 |
| The return, 85 to 130 s | 28% | 8% | 18% | 16% | 2% | 0.1% | 29% | 3.6 |

**The relays mostly waited, and for themselves.** One loop held all the others for 21% of the time at 7 s, when a relay had 13 viewers, for 52% at 20 s, and for 58% at 50 s. With 18 relays and 400 viewers each, that is 12%.
Of the relays' CPU at the peak, garbage took 24%, work that holds the other loops 17%, sending 10%, and TLS 4%.

### Why the last were last

Cameras: all of the slowest 1% were on two machines of clients. For everything else it was waiting for others, in a circle:

1. Each camera's route is reviewed ten times a second, while the other loops are held. A review copied the list of all relays about fourteen times. That is nothing with 18 relays, and with 159 it was half of the time held while viewers joined, and much of the garbage.
2. A loop that waits counts as busy, so more loops woke, to six or seven, and each has its own reviews and tallies to hold the rest with.
3. Relays fell 80 ms behind. They lost sight of 40 of their 158 peers, and 44% called themselves short of CPU.
4. A viewer with no picture dials another relay every 0.7 s, and gives each offer up after 2.9 s, for ever. Relays ration handshakes while they are late, so offers waited longer than that.
   **Clients gave up 2.9 million offers,** 25,000 a second, and a relay admitted 23 a second.

Two more costs grow with the square of the fleet. At each scrape of its metrics a relay asked every peer over HTTPS; at our one scrape a second that was a tenth of its CPU while viewers joined.
And every relay [follows every rate group](../shared-links/every-relay-follows-every-rate-group.md), on each loop: 1.5% of the CPU, all of it held.

## What was changed, and what each gains

| | Before | After |
|---|--:|--:|
| `Fallbacks` among 160 relays, with no copies | 62 us, 73 kB | 4 us, 112 bytes |
| All reviews of routes, in a simulation of 159 relays, with that and one look-up for each peer | 22.3 s | 12.1 s |
| Peers asked at a scrape | 158 | 8, and those that failed |
| Finding that the file of members and 10,000 cameras is up to date, twice a second | 18 ms, 4 MB | 0.3 ms, 2 kB |
| Parsings of each rate group's tally | one for each loop | one |

The routes are the same: a test compares them with the plain rule on 20,000 fleets, and seven simulations gave the same reports. What is left is two thirds cache misses, in looking up each peer.
Not built: reviewing only the first few relays of each zone, or only when a beat has come. Both would change routes.

## The second table

The same job at `bfa4ad18`, with those changes, [the work on storms](../cluster/a-storm-among-relays.md) and whole frames on busy relays, on 256 other VMs whose hosts took as much.
**It collapsed again at about 22 s, though less deeply.** 40% of all watching had no picture, 688 viewers never had one, and clients gave up 0.8 million offers. What each change gave there cannot be told apart.

| Phase | Limit | Typical client | Slowest 1% | Half of the relays | 90% | The last |
|---|--:|--:|--:|--:|--:|--:|
| 10,000 cameras connect at once | 0.20 | 0.45 | 3.6 | 2.3 | 4.0 | 4.2 |
| A join, to the first frame | 0.32 | 1.00 | never | 88 | 103 | never |
| The same, to the right layer | 0.6 | 4.2 | never | never | never | never |
| The same, to a standby | 0.5 | 4.0 | 88 | 51 | never | never |
| A frame, from its capture | 0.07 | 0.153 | 0.304 | | | 0.369 |
| The zone's loss: picture back | 0.43 | 3.3 | never | 52 | 69 | never |
| Layer back | 0.43 | 4.1 | never | 35 | never | never |
| Standby back | 0.63 | 15 | 45 | 37 | 55 | never |
| The zone's return: ready | 0.4 | | | 8 | 8 | 8 |
| Half of its viewers back | 1 | | | 15 | 41 | never |

| | Computing | In the kernel | The tunnel | Taken by the host | Measuring | Disk | Idle | Threads waiting for a core | Loops held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Cameras connect | 6% | 3% | 7% | 15% | 2% | 0.1% | 68% | 0.2 | 6% |
| Joining | 11% | 5% | 14% | 17% | 2% | 0 | 50% | 0.5 | 27% |
| The peak | 19% | 8% | 19% | 15% | 2% | 0.1% | 37% | 1.6 | 42% |
| The loss | 21% | 8% | 20% | 13% | 2% | 0.1% | 35% | 2.1 | 42% |
| The return | 25% | 9% | 20% | 10% | 2% | 0.1% | 34% | 2.6 | 45% |

**The bottleneck moved to the sessions between relays.** From 18 to 22 s, what a relay sent on them rose from 0.6 to 2.0 MB a second, and its resendings from 170 to 1,000 a second. A session that goes unacknowledged for 2 s is given up.
At 24 s a relay had 110 of its 158, and **at 120 s it had 47**, though its loops were only 40 ms behind. With no NATS it then heard only 55 peers, and each that came or went had every camera rank the relays anew.
The first run had the same surge at the same second. We think that it is the rate groups' tallies, since a relay's own messages doubled just then, and each goes to all 158; we did not count them by subject.
Of the relays' CPU at the peak, work that holds the other loops took 22% (routes 5%, tallies 3%, ranking 2%), sending 15%, garbage 7%, and rewriting the file of members 3%.

### What stands in the way

1. **Messages that go from each relay to all.** Tallies, and a subscription for each viewer's address, should stay in a region, or go by one relay. Whether NATS alone would carry them was not tried.
2. **Direct sessions that do not come back** while relays are crowded.
3. **Work that holds every loop,** and loops that wake because they wait for it. All eight were at work for 380 viewers.
4. **The test machines.** 92 of the 97 machines of clients said that they were too busy for their timings to count. Hosts that take a sixth of the cores, and at times most of a VM's, freeze pictures whatever the relays do.

The target's own 36 relays would have a fourth of these peers each. Nothing here shows that they would collapse, nor that they would not.

## The third table: 60 relays

The fleet of the brief, at `bfa4ad18`: 3,000 cameras and 18,000 viewers in the same thin mix, on 60 relays in three zones of one region, with 36 machines of clients. They were the quieter of 164 VMs in a test of 12 s, but their hosts then took 8 to 10%.
**It did not collapse.** These are of the kill.

| Phase | Limit | Typical client | Slowest 1% | Half of the relays | 90% | The last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|
| 3,000 cameras connect | 0.20 | 0.33 | 0.69 | 0.66 | 0.71 | 0.75 | All of the slowest 1% were on one machine of clients |
| A join, to the first frame | 0.32 | 0.64 | 1.38 | 1.7 | 2.4 | 3.2 | Over half on two such machines, which their hosts robbed. Most joins are also redirected once, for three more round trips |
| The same, to the right layer | 0.6 | 1.8 | 32 | 16 | 54 | never | Robbed machines of clients; three viewers never climbed |
| The same, to a standby | 0.5 | 1.8 | 6.8 | 3.2 | 8.7 | 12 | Over half on one relay. A busy one has its viewers take turns |
| A frame, from its capture | 0.07 | 0.103 | 0.234 | | | 0.371 | |
| The zone's loss: picture back | 0.43 | 0.63 | 21 | 20 | 27 | 28 | All on one machine of clients, whose tunnel dropped packets. On the 19 quiet ones the last took 1.7 s |
| Layer back | 0.43 | 0.61 | 31 | 0.93 | 31 | never | The same machine, and one like it |
| Standby back | 0.63 | 8.1 | 17 | 16 | 17 | 30 | Waiting their turns, by design; then the same machine |
| The zone's return: ready | 0.01 | | | 2 | 3 | 3 | |
| Half of its viewers back | 1 | | | 32 | over 45 | over 45 | Moves wait for 15 s of calm, and go a camera at a time |

| | Computing | In the kernel | The tunnel | Taken by the host | Measuring | Disk | Idle | Threads waiting for a core | Loops held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Cameras connect | 4% | 2% | 6% | 6% | 2% | 0 | 79% | 0.1 | 3% |
| Joining | 7% | 4% | 12% | 8% | 2% | 0 | 65% | 0.2 | 7% |
| The peak | 7% | 4% | 14% | 5% | 2% | 0 | 65% | 0.2 | 8% |
| The loss | 12% | 6% | 16% | 6% | 2% | 0 | 55% | 0.4 | 13% |
| Standbys are dialled, 63 to 75 s | 12% | 6% | 16% | 7% | 2% | 0 | 54% | 0.5 | 15% |
| The return | 10% | 5% | 16% | 5% | 2% | 0 | 58% | 0.3 | 12% |

Here relays were mostly idle, and clients waited for round trips and turns. The typical join, frame and failover are within twice their limits. During the loss, sending took 21% of the relays' CPU, and garbage and held work 12% each.

### Every run of that cluster

[`zone-lost.yaml`](../../../lab/drill/zone-lost.yaml) ran at the same time on 36 more of its VMs. Each machine made its own fault, the cut by a firewall.
A quiet machine of clients is one that never stalled for 100 ms, dropped packets, or lost 30% of its cores for a second. That was decided after the runs, and leaves out no relay.

| | Failovers: p50, p99, longest | No picture | Worst 1% | Bystanders who ever froze | On quiet machines: the longest failover; bystanders |
|---|---|--:|--:|--:|---|
| 60 relays, kill | 0.63, 20.8, 27.7 s | 4.4% | 30% | 17% | 1.7 s; 0.3% |
| pause | 0.60, 19.3, 48.1 s | 6.9% | 11% | 32% | 1.2 s; 16% |
| cut | 0.62, 3.2, 8.6 s | 1.7% | 59% | 27% | 6.3 s; 14% |
| 20 relays, kill | 0.53, 1.35, 1.50 s | 0.9% | 73% | 67% | 1.5 s; 62% |
| pause | 0.55, 2.2, 3.9 s | 4.2% | 34% | 59% | 3.9 s; 51% |
| cut, with 15 of the 16 parts | 0.55, 4.5, 8.2 s | 5.6% | 35% | 87% | 8.2 s; 82% |

Before these, a kill and a pause of each were void, since their starting time had passed. One machine missed the last start in the same way. **No run met the targets** of 95% and 1%.

- With 60 relays, all but 17 of 161,000 freezes that were no failover came within two seconds of a stall, a drop, a delay or a robbery on a machine of their path. Over four fifths were at the clients' end. That is coincidence in time, not proof.
- **With 20 relays the runs are worse than [the earlier ones](../cluster/a-zone-lost-on-real-machines.md#the-second-question), and trouble spreads.** A survivor's 540 viewers of the fuller mix fill its tunnel. It finds that it loses packets, and hands its viewers on.
  That fills others to their 600 seats, which their tunnels cannot carry either. By the end 20 to 45% of the relays called themselves impaired by loss, long after the zone was back.
  Relays can see that now because each session has its own address. They were not given `--egress`, which is the setting for such a limit. But a relay should not be emptied onto peers that the load will break in turn.
- One relay was not ready again at the end of the 60 relays' cut. We did not trace it.

A survivor took 1.45 cores for 450 viewers of the thin mix while they failed over, and 1.7 to 1.8 for 540 of the fuller one: about 305 viewers a core, for the roofline's 2,500. Its tunnel took 1.3 to 1.4 more.

## The fourth table: 60 relays again

The same job at `7eda1cbe`, as [`fleet-zone-lost.yaml`](../../../lab/drill/fleet-zone-lost.yaml), with 72 smaller machines of clients. [The whole fleet](../cluster/the-whole-fleet.md) has the rig and every run. The hosts took 7.5%.
These are of the kill, and the limits are as before.

| Phase | Limit | Typical client | Slowest 1% | Half of the relays | 90% | The last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|
| 3,000 cameras connect | 0.20 | 0.29 | 0.68 | 0.67 | 0.70 | 0.92 | 28 of the slowest 30 were on two machines of clients |
| A join, to the first frame | 0.32 | 0.61 | 1.25 | 2.0 | 3.3 | 3.9 | No machine stands out. Nearly every join is redirected once, for three more round trips |
| The same, to the right layer | 0.6 | 1.7 | 22 | 14 | 21 | 25 | All of the slowest 1% were on three relays. Not traced |
| The same, to a standby | 0.5 | 1.7 | 2.8 | 3.0 | 4.9 | 5.9 | Spread over many machines |
| A frame, from its capture | 0.07 | 0.098 | 0.186 | | | 0.368 | |
| The zone's loss: picture back | 0.43 | 0.53 | 1.9 | 1.3 | 2.8 | 3.8 | Over half of the slowest 1% were on one machine of clients, which its host robbed |
| Layer back | 0.43 | 0.54 | 1.4 | 0.67 | 1.3 | 3.3 | Three relays, two of which were leaving busy hosts |
| Standby back | 0.63 | 7.2 | 20 | 14 | 21 | 22 | Waiting their turns, by design. Six survivors were out of service, so the rest had few seats |
| The zone's return: ready | 0.01 | | | 2 | 3 | 3 | |
| Half of its viewers back | 1 | | | over 45 | over 45 | over 45 | Moves wait for 15 s in which no relay has come or gone, and relays kept leaving busy hosts |

| A survivor's eight cores | Computing | In the kernel | The tunnel | Taken by the host | Measuring | Disk | Idle | Threads waiting for a core | Loops held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Cameras connect | 4% | 2% | 5% | 6% | 1% | 0 | 83% | 0.1 | 3% |
| Joining | 6% | 4% | 11% | 13% | 1% | 0 | 63% | 0.2 | 6% |
| The peak | 6% | 4% | 13% | 13% | 1% | 0 | 58% | 0.3 | 8% |
| The loss | 9% | 6% | 16% | 14% | 1% | 0 | 51% | 0.5 | 12% |
| Standbys are dialled, 63 to 75 s | 9% | 5% | 15% | 12% | 1% | 0 | 53% | 0.5 | 11% |
| The return | 8% | 5% | 15% | 11% | 1% | 0 | 56% | 0.4 | 10% |

The relays are mostly idle, and the typical join, frame and failover are within twice their limits. The tail is slower machines: every one of the 7,865 freezes that were no failover came within two seconds of a robbery or a stall on a machine of its path.
That is coincidence in time, on hosts where it is common, and not proof. During the loss, sending took 27% of two relays' CPU, and held work 9%.

**What stands in the way** of the targets here is hosts that withhold cores. A relay can leave such a host, but only after 2 s, and a machine of clients cannot. At 159 relays it is [still a collapse](../../bugs/cluster/a-collapse-at-159-relays.md#it-collapsed-again).

## The fifth table: 159 relays that hold together

The target at `f118e46d`, on hosts that took 19%. [Sixty thousand viewers](sixty-thousand-viewers.md) has the rig, the run with no fault, and what stands in the way. The limits are as before.
The events of 12 machines of clients were cut short to fit, which leaves out 2% of the viewers.

| Phase | Limit | Typical client | Slowest 1% | Half of the relays | 90% | The last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|
| 10,000 cameras connect | 0.20 | 0.41 | 1.4 | 1.4 | 1.6 | 1.8 | 95 of the slowest 96 were on two machines of clients |
| A join, to the first frame | 0.32 | 0.80 | 31 | 34 | 85 | never | Two thirds of the slowest 1% were in `us`, whose tunnels were full. 117 never had one |
| The same, to a layer above the base | 0.6 | 2.3 | never | never | never | never | A tenth never climbed. Not traced one by one |
| The same, to a standby | 0.5 | 2.1 | 13 | 9.6 | 35 | never | Nine tenths were in `us` |
| The zone's loss: picture back | 0.43 | 0.76 | 8.0 | 6.1 | 17 | never | Half of the slowest 1% were on two survivors. Only viewers who had a picture count |
| Layer back | 0.43 | 0.76 | 9.4 | 7.1 | 58 | never | Likewise |
| Standby back | 0.63 | 3.5 | 11 | 10 | 18 | 28 | A third of the slowest 1% were on those two |
| The zone's return: ready | 0.4 | | | 5 | 5 | | Two relays' samples ended at their restart |
| Half of its viewers back | 1 | | | 19 | over 45 | over 45 | The zone had 55% after 20 s, and 76% after 44 s |

| A survivor's eight cores | Computing | In the kernel | The tunnel | Taken by the host | Disk | Idle | Threads waiting for a core | Loops held |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Cameras connect | 5% | 3% | 3% | 15% | 0.1% | 68% | 0.2 | 0.1% |
| Joining | 9% | 5% | 6% | 18% | 0 | 53% | 0.4 | 0.2% |
| The peak | 10% | 6% | 8% | 15% | 0 | 52% | 0.4 | 0.4% |
| The loss | 16% | 8% | 9% | 17% | 0.1% | 42% | 1.3 | 0.6% |
| Standbys are dialled | 17% | 9% | 10% | 18% | 0.1% | 37% | 1.5 | 0.7% |
| The return | 15% | 8% | 9% | 20% | 0.1% | 40% | 1.2 | 0.8% |

The rest is the kernel's work on packets outside those processes. Over all relays, loops were held for 0.9 to 1.3% of the time once all had joined. The relays no longer wait for themselves. The tail is slower machines, and tunnels at their limit.

The brief's 60 relays, at the same commit, on hosts that took 17%:

| Phase | Limit | Typical client | Slowest 1% | Half of the relays | 90% | The last | Why the last were last |
|---|--:|--:|--:|--:|--:|--:|---|
| 3,000 cameras connect | 0.20 | 0.27 | 0.83 | 0.7 | 0.9 | 0.9 | All of the slowest 1% were on one machine of clients |
| A join, to the first frame | 0.32 | 0.67 | 1.5 | 2.1 | 3.6 | 5.5 | Half of them were on that machine |
| The same, to the right layer, of all viewers | 0.6 | 0.70 | 3.1 | 11 | never | never | |
| The same, of those who can have more than the base | 0.6 | 1.7 | never | 11 | never | never | 30 of 1,620 never climbed. The slowest 1% were all on two machines of clients |
| The same, to a standby | 0.5 | 1.8 | 3.1 | 3.4 | 6.2 | 11 | Over half on three machines of clients |
| The zone's loss: picture back | 0.43 | 0.56 | 3.2 | 2.8 | 4.5 | 4.6 | 63 of the slowest 65 were on two machines of clients |
| Standby back | 0.63 | 2.9 | 6.2 | 5.8 | 6.3 | 12 | Nine tenths of the slowest 1% were on two relays. Those who lose only a standby take about 2 s to notice |
| Half of its viewers back | 1 | | | 32 | over 45 | over 45 | Moves began after 22 s. The zone had 60% after 35 s, and 75% after 44 s |

The fourth table's joins to the right layer were, to judge by their typical time, of those who can have more than the base.
A survivor was 60% idle at the peak and 45% during the loss. It took 0.9 and 1.6 cores, and its loops were held for 0.1 to 0.2% of the time.

## Stale packets and second feeds

They are the test network's, but for eleven frames.

| Run | Frames that arrived 400 ms old | Left that old | Two relays' packets overlapped, on arrival | As they left |
|---|--:|--:|--:|--:|
| 1, 2, 3 and 6 below | 5,644 | 1 | 2 | 0 |
| The first at full size | 100,959 | 7 | 1 | 0 |
| The second | 180,878 | 3 | 21 | 0 |
| The six of 60 and 20 relays | 292,975 | 0 | 261 | 0 |

The tap saw 1.4 billion packets. The one frame left at 427 ms, and the three at 400, 401 and 422. The seven left at 451 to 495 ms, within 50 ms of each other, from a relay whose host was taking half of its cores and stopped it for 105 ms.
That fits [a core that is taken after the last check](../ages/whether-packets-leave-late.md), in the system call or the kernel's queue, though the tap cannot prove it. No viewer was handed a frame older than 371 ms.
In the first run's overlap the old relay's last packets were a second in the tunnel, and the checker then counted all that its successor sent.

## The rehearsals

All have the fuller mix of `zone-lost.yaml`, and are of `038b6b1f`.

| | Viewers; relays, and their cores | Hosts took | Worst 1% | No picture | What it showed |
|---|---|--:|--:|--:|---|
| 1 | 6,000; 18 of 4 | 12% | 10% | 14% | The tunnel takes 1.2 cores, the relay gets 1.6, and the cluster collapses at 330 viewers each. Relays took each machine's clients for an office |
| 2 | the same | 13% | 11% | 17% | Void. Our NAT's addresses had their bytes reversed, and some were unusable |
| 3 | 7,500; 18 of 8 | 0.7% | 22% | 1.2% | Void but for its costs: 1.5 cores for 400 viewers. Half of all viewers froze, from the first seconds |
| 4 | 1,500; the same | | | | Void. It was to begin at a time that had passed |
| 5 | the same | 0.4% | 72% | 1.7% | They froze on idle machines too. Behind the kernel's NAT, trains to some addresses had wrong checksums. The clients' machines now ignore those; SRTP still checks each packet |
| 6 | 6,400; 21 of 6 | 13% | 19% | 10% | Robbed relays handed their viewers on, to 600 on each of the rest, whose tunnels then dropped packets. So the full size got eight cores and a thinner mix |

We first took the freezes of run 3 for the estimator's, since they followed its probes. It was the record of one viewer that showed only whole trains to be missing.
