# A zone lost on real machines

## The question

Do thousands of viewers fail over within 3 s when a zone is lost, and every relay has its own kernel, cores and network?
And how many cores does the whole target need?

One machine cannot say. `sim` charges nothing for a handshake, and a zone's loss is followed by two for each viewer of the region's three zones.
A drill on 32 cores carries about a thousand viewers before the clients' own work makes its timings void, so a zone of it holds a few hundred.

The smallest cluster that can: over 2,000 viewers in the lost zone at 60% of 600 seats is six relays a zone, so 18 in one region, and two in another.
Their 7,200 viewers and 1,200 cameras need about two dozen machines of eight cores, to stay under half busy, and the browsers one more.

## The rig

[`lab/drill/zone-lost.yaml`](../../../lab/drill/zone-lost.yaml), with TLS and tokens, no NATS, and 80 ms between the regions. The VMs' network is a tunnel in user space with an MTU of 1,500,
which takes about as much of a relay's machine as the relay does. A packet costs a relay there some 20 us, for 5 on the bench. Hosts took 3 to 5% of a typical VM's time, and up to 35% of one's.
Every relay's machine sent every client's a heartbeat 40 times a second. The drill cannot run browsers against relays that are already up, so three or four pages in headless Chromium
watched real agents beside it, and noted their own gaps.

## Every run

| | Relays' cores; clients' machines | Fault | Failovers: p50, p99, longest | No picture | Worst 1% |
|---|---|---|---|--:|--:|
| 1 | 4; 24 | kill | Void: our one token allowed 64 sessions a relay | | |
| 2 | 4; 24 | kill | The cluster was dark before the fault | 84% | 0% |
| 3 | 4; 24 | none | The same | 79% | |
| 4 | 6; 32 | kill | 0.70, 2.53, 4.50 s | 0.79% | 52% |
| 5 | 6; 32 | pause | 0.66, 2.64, 3.29 s | 0.97% | 34% |
| 6 | 6; 32 | cut | 1.11, 2.93, 8.58 s | 1.43% | 35% |
| 7 | 6, with `--loops 1`; 32 | kill | 1.15, 30, 34 s | 4.43% | 6% |
| 8 | 8; 48 | kill | 0.58, 2.07, 2.25 s | 0.21% | 64% |
| 9 | 8; 48 | pause | 0.57, 1.72, 2.50 s | 0.52% | 42% |
| 10 | 8; 48 | cut | 0.93, 2.04, 2.26 s | 0.25% | 60% |

Runs 1 to 3 are of `61369a48`. Runs 4 to 7 add the ration below, loops behind one port, and layers on demand. Runs 8 to 10, at `3ec9517a`, add loops that do not wait for each other;
they also had more cores, so what that gains by itself is not known. Cuts struck 0.3 to 0.6 s after the time from which they are counted. One machine's verdicts on runs 9 and 10, for 290 and 242 viewers, were lost.

## A cluster that never came back

In runs 2 and 3 the relays ran out of CPU at about 280 viewers each. Ten seconds later **nobody in either region had a picture, and it stayed so**, with every loop seconds behind and no video to carry.
A profile had the loop at 6% of the process. The rest was a circle:

1. A late relay answers Pings late, so its viewers and cameras dial others.
2. Handshakes had half the cores, but the tunnel had the other half. They were served in order with a patience of 8 s, so most were for clients who had left.
3. Cameras went missing, and each relay sought each of them on five peers: 300 answers of 404 a second.
4. Go keeps two idle connections to a host, and we closed any whose request was given up. So nearly each of those requests cost both relays a TLS handshake, and the dialling side's took no turn at all.

Three changes, all in the shell:

- **While a loop is 30 ms late, handshakes and offers get a sixteenth of their slots' time**, after a burst that lets a hundred joins through. Offers to peers take turns too, but for those that tell who is alive.
- A TLS handshake that has waited asks the kernel whether its client is still there.
- A relay has at most 16 connections to each peer, keeps them, and finishes their handshakes.

They were measured together, on seven relays and 2,520 viewers, one run each. Those hosts were faster and did not collapse by themselves, so busy loops took their cores.

| | Before | After |
|---|---|---|
| Starved for 6 s: time until 95% are fed again; no picture | 6 to 11 s; 17% | under 6 s; 12% |
| Four busy loops on four cores, for good: viewers fed, of about 1,600 seated | 0 to 47 | 340 to 730 |
| Direct sessions, of 42; cameras, of 420 | 0 to 4; 263 to 438 | 38 to 42; 410 to 422 |
| Refusals a second at each relay | 290 | 12 |

So the cluster now holds together, but the ration cannot give back what the host took. That led to lowering layers on a relay that stays saturated.
Seven relays on one core of one machine collapse with and without the changes, since none can see what the others take, and seven rations are nearly half of it. It was a poor model.

Not tried: serving the newest handshake first, which would undo the fairness between networks, and bounding the sweeps in the state machine, which would redraw every seed.

## The answer

**Yes, on eight cores a relay: 2,100 to 2,200 viewers failed over in 2.5 s at most**, and there were as many standbys as viewers 15 s later. But six or seven promises broke in each run.
Hundreds of bystanders froze, in the examples kept for 0.4 s at the median and 2.5 s at most, as their relays took the others in, and viewers of upper layers were slow to climb back. Frames that arrived over 400 ms old, 15 to 182 of 110 million packets,
came from one to eight relays; only [a tap at the relay](../ages/whether-packets-leave-late.md) could say whether they left late. No viewer was handed one. `one_feed` broke twice, by 2 and 6 ms, which is within what arrival times can tell there.

One loop is not enough on such machines (run 7): it sat at 0.9, and refused 300 to 600 viewers for as long as the zone was away.

## The second question

[The work on a zone lost at peak](a-zone-lost-at-peak.md) was done on three relays with one loop each. Does it keep the bystanders' pictures on 18 relays with several loops, and do the worst 1% keep 95%?
The rig of six cores cannot say, and 32 cores cannot carry the scenario's 20 relays beside its clients. The smallest cluster that can is the same 20 relays, and with `--crowds` 16 machines of clients for 48.

### Every run

All are seed 1, on VMs of eight cores, with the same tunnel, and 80 ms between the two regions' relays. Each machine made its own fault at the scenario's time, the cut by a firewall.
"Chosen" machines were the quickest and least robbed in 20 s of sending UDP, before any of their runs. Each entry is **the worst 1%'s good-picture time, and the bystanders who ever froze**.

| build | machines | kill | pause | cut |
|---|---|--:|--:|--:|
| as it was | 36, as they came | 21.6%, 47.6% | 40.0%, 29.4% | 76.8%, 13.6% |
| the same | 36 chosen of 64 | 65.8%, 6.5% | 80.4%, 5.0% | 85.2%, 6.7% |
| [layers back after a hiccup](a-hiccup-at-the-relay.md), with the relays' health and a newer estimator | the same 36 | 92.6%, 2.7% | 84.2%, 2.1% | 81.3%, 3.7% |
| `240988d3`, for the third question | 52 others, chosen of 72 | 84.8%, 13.1% | 81.8%, 17.8% | 50.0%, 30.5% |

**No run met either target.** All frames were decodable. In every run some packets were over 400 ms old when they reached the clients' machines, from 1 to 9,749 of 110 million, and the drill cannot tell whether they left late.

- **Freezes are where the relay's machine drops packets.** The tunnel's device holds 2,000 packets, which is 40 ms of a survivor's 400 to 500 Mbps, and one thread empties it. In the part that we read of the first run,
  every freeze was on one of the six relays whose device had dropped over a thousand packets, or on the other region's relays. The other seven had none. Hosts took up to 2 of a relay's 8 cores, and 4 of one client machine's.
- **The fault has little part in that.** Many such drops came 20 to 60 s after it, or before it, with the relay's loops on time and no rise in what it sent.
- In the third row's pause, 102 of the 105 bystanders were on one machine of clients, which stalled 16 s before the fault. In its cut, 182 of 190 were on two.
- A relay sees all of a machine's clients at one address. So a stall there looks like an office's link that has fallen, and its viewers stay low for 10 to 48 s.
- We guessed that padding on the beat overflowed the device. Where we looked by the second, the first drops came with little padding.
- `one_feed` broke up to 67 times in a run. We did not trace that. It too is judged by arrivals.

## The third question

With layers given back after a hiccup, nearly all that was left came from one to three machines of clients that stalled. Are the targets met when each such machine has half as many clients? That takes 32 of them.

They were not. The clients' machines now kept up, all but three or four of 32. But this set's relays were on worse hosts: four to seven of them dropped packets in each run, and in the cut three lost 1 to 2 cores throughout.
That build also sends a frame's packets together, and we cannot tell from these runs whether that adds to the drops.

So the question needs a network that carries 500 Mbps from each relay without stalling. On this one, runs of the same build differ by more than builds do.
