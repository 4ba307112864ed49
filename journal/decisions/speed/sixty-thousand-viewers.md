# Sixty thousand viewers

## The questions

159 real relays [collapsed three times](../../bugs/cluster/a-collapse-at-159-relays.md). Two real relays among 157 mocks showed two causes, and both have been fixed. But mocks carry no video and are never robbed,
so nothing can spread there from relay to relay. One machine carries a twentieth of the clients. Only separate machines can answer these:

1. Were those the causes on real machines? Five VMs rehearse the rig. One short run of `world.yaml` on 256 then says what fails next, in time to mend it.
2. With shared work taken off the video loops, do 60,000 viewers outlive a lost zone? What do the hosts cost them with no fault at all?
3. On the brief's 60 relays, how long do the slowest joins, new standbys and a returned zone take now?

## The rig

It is [the last one](../cluster/the-whole-fleet.md#the-rig): 256 VMs of eight cores, 159 for relays and 97 for clients, taken as they came, with TLS, tokens, `--egress 450Mbps`, an address for each session, and no NATS.
There is no tap, so it cannot say whether a packet that arrived late had left late. Each VM noted its kernel's accounts and its relay's metrics once a second.

## The first run: the fixes were not enough

At `cb79b052`, for 84 s. **It collapsed from 22 s, before any fault, and 66% of all watching had no picture.** The hosts took 22% of the cores: 42% of one VM's in ten, and up to 60%.
Every relay kept its sessions to its peers until the zone was killed, and none shut itself. So those two causes were real and are gone, and others were behind them.

| At | Dark | Loops held | Loops at work | Offers admitted a second | A European relay's sessions in handshake | Its pulls that carry nothing |
|--:|--:|--:|--:|--:|--:|--:|
| 10 s | 0 | 11% | 3.3 | 6,900 | 6 | 14 |
| 22 s | 2.7% | 17% | 4.1 | 6,100 | 7 | 46 |
| 30 s | 29% | 26% | 4.8 | 8,400 | 21 | 68 |
| 50 s | 62% | 47% | 7.1 | 12,500 | 785 | 371 |

1. **The spark.** Relays whose hosts took 25 to 45% fell 200 to 800 ms behind within two seconds, with a fifth to a third of their cores idle. Such a VM gets about 2.5 cores, and a relay with no viewer took 0.7 to 1.
2. **The amplifier.** A late relay's cameras look missing, so every relay that wants one asks five or more peers for it, again and again. Clients opened 3,000 sessions a second, and gave up 550,000 offers in all.
   By 50 s, viewers on quiet machines were as dark as any. Relays took 3 cores, a quarter of that in handshakes.
3. **The guards.** A fifth of the relays left their busy hosts in the first seconds. Between 26 and 30 s nearly all were called back at once, and then left again.

We first took the machines of clients for the cause, since 86 of 97 said that they were too busy. Four or five of them, which lost over half of their cores, did go dark by themselves.
But on the quiet ones the first dark viewers all had cameras on the same few relays.

## A quarter of it, with the first changes

39 relays and 14,400 viewers, with [shared work beside the loops](shared-work-beside-the-loops.md), [kept routes](reviews-on-change.md) and [rationed sweeps](../cluster/what-one-late-relay-costs.md). The hosts took 16%.
It did not collapse: 5.9% was dark, and loops were held for 0.5% of the time. It showed [standbys piling on one relay](../../bugs/cluster/standbys-all-moved-to-the-one-relay-with-seats.md), which had 2,289.
A run of `e0295162` on the same VMs was void, since its starting time had passed. So this size is not known to collapse without the changes.

## The last runs

All are of `f118e46d`, one run each. [Their tables](where-the-time-goes.md#the-fifth-table-159-relays-that-hold-together) have each phase. What each change gained here cannot be told apart.
The 60 relays had 60 machines of clients, all from the same 256 VMs.

| | Hosts took | No picture | Worst 1% | Failovers: p50, p99 | On machines of clients that kept up: no picture; worst 1% |
|---|--:|--:|--:|---|---|
| 159 relays, a zone killed | 19% | 25% | 1% | 0.94 s; over 1% did not end in the run | None of 97 kept up |
| no fault, for 84 s; one machine's records were lost | 20% | 26% | 0% | | 24%; 0% (2 of 96) |
| 60 relays, a zone killed | 17% | 1.8% | 33% | 0.56, 6.0 s | 0.45%; 90.5% (24 of 60) |
| no fault | 15% | 1.1% | 42% | | 0.06%; 93.6% (38 of 60) |

**159 relays no longer collapse, and they miss the target by far, with a fault or without.** The share of viewers with no frame for a whole second peaked at 24% as the last joined. It was 13% before the kill, 18% just after it, and 11 to 13% at the end.
With no fault it peaked at 28%, and stayed at 17 to 19%. So the fault's own cost is within what two runs differ by. Viewers who had a picture until the kill had it back in 0.76 s, and the slowest 1% in 8 s.

**The 60 relays did worse than [at `7eda1cbe`](../cluster/the-whole-fleet.md#every-run),** when the worst 1% kept 85 to 95%. Those VMs were chosen for being quiet, and lost 7%. These were not, and lost over twice that. No run compares the builds on the same VMs.
With no fault, the hosts alone miss the target. In six samples of that run, viewers were dark for 5.5% of the time on machines that were losing half of their cores, and for under 0.05% on the others.

## What stands in the way

These are from six instants of the 159 relays' run with the kill, between 50 and 125 s.

| Viewers with no frame for a second | |
|---|--:|
| Of cameras in `ap`; in `eu`; in `us` | 5.8%; 7.6%; **27%** |
| The same, on machines of clients that were losing under a quarter of their cores | 2.8%; 4.2%; **24%** |
| On machines of clients that were losing half or more | 50% |

1. **The test network's limit of packets, in `us`.** Its cameras are watched from both other regions, so its relays carry 350 to 580 pulls each, and serve about as many.
   A VM's tunnel never takes more than one core. Among relays whose hosts took under 15%, 40% of the viewers had no video where it had that whole core, and 9% where it took 0.8 or less.
   One such relay lost 1% to its host, was 9 ms behind and a third idle, and had 343 of 491 viewers dark, at 51,000 packets out and 46,000 in a second. We infer that packets wait in the tunnel; their delay there was not measured.
2. **Pulls that carry no video.** They were over half of a relay's pulls there. By a regression over the quarter's relays, each takes 12 to 28 packets a second each way, which may be a quarter of all. By the code it is about 13. [Making them quiet](reviews-on-change.md#quiet-pulls) saved 15% of the packets on one machine, and showed no gain on 62.
3. **A relay does not see a queue outside itself.** It is neither late nor losing packets, so it stays in service, and `--egress` counts bytes. Such relays stayed mostly dark for 90 s.
4. **The machines of clients.** 256 VMs of eight cores are the most that can be had, and the relays need 159. Four to six of the other 97 lose half of their cores at any time.

Between 65,000 and a million packets of a run arrived over 400 ms old, and two relays' packets sometimes overlapped. With no tap, these runs cannot say whether they left so. `keyframe_budget` broke in both runs with a kill, and in neither without. That was not traced.
Every frame was decodable. One frame of 151 million was noted as shown at 404 ms, and no other over 400. The drill reads the clock once to judge a frame and again to note it, so a stall between the two may be the cause.

## The rig of one lost relay, beside `e0295162`

`make test-peak` at half load, on a quiet host, in turn, four at a time: eight kills and eight pauses of each, with the same seeds. `e0295162` passed 11 of the 14 that were judged, and `8017e7c1` 11 of 15.
Three of the latter's failures were in the one round whose load came out at 52 to 53%, where 6 to 45 viewers were a layer low after 10 s. No round of `e0295162` was loaded over 47%. The rig's relays have one core, so they have no other loop to wait for.

## Viewers for each core, beside `e0295162`

One core behind a veth, by [the usual method](../../../docs/performance.md#viewers-for-each-core), in turn on a quiet host. No promise broke. `12c7ac3` was not run.

| | `--mix field` | `--mix top` | `--mix field --detail` |
|---|---|---|---|
| `e0295162` | 956, 920, 1,104 | 585, 575, 657 | 882, 864, 1,011 |
| `30a666ab` | 1,069, 1,035, 1,141 | 686, 661, 735 | 978, 984, 1,057 |
