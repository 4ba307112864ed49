# The whole fleet

## The questions

[The last runs on separate machines](../speed/where-the-time-goes.md#every-run-of-that-cluster) missed both targets for a lost zone: the worst 1% kept 11 to 73%, for 95%, and 17 to 87% of bystanders froze, for 1%.
Most freezes came with a drop in a VM's tunnel, or with a host that took a VM's cores. One machine cannot carry these clients, so only more machines can answer what follows.

1. What does the test network carry from one VM, and does a large MTU help? Four VMs answer that.
2. With relays that are sized for that network, given `--egress`, and put on VMs that were quiet in a test beforehand, does a lost zone meet the targets? What freezes when there is no fault at all?
   Did whole frames on busy relays make it worse than `038b6b1f`? That takes `zone-lost.yaml`'s 7,200 viewers: about 30 relays and 32 machines of clients, chosen from half as many again.
3. Does the brief's fleet meet them? That takes its 60 relays, and about as many machines of clients.
4. Once the collapse at 159 relays is understood in the simulator, do 60,000 viewers hold together? That takes about 250 VMs, for one or two runs.

The first runs for the second question left one more, for about 40 relays and 64 small machines of clients:

5. Most of what still froze, or stayed low, was on a relay whose host kept it waiting for its cores. Is it better for such a relay to hand its viewers on?

## The test network

Its tunnel takes no trains of datagrams, so a large MTU does not lessen the packets that it handles. On quiet hosts it carried 80,000 a second with no loss, and dropped some at 120,000.
On a host that took half of the VM's cores it carried 28,000, and delayed them by seconds. That VM had been the quietest of the four ten seconds before.

## The rig

It is [the last one](../speed/where-the-time-goes.md#the-rig), with TLS, tokens, no NATS and an address for each session, but for these things.

- The tunnel's MTU is 60,000, for 1,500. Our packets are no larger.
- Where a run says so, relays have `--egress`, and the tunnel's queue holds 8,000 packets, for 2,000.
- There are two to four times as many machines of clients, most of four cores.
- The VMs were the quieter ones in a test of 20 to 30 s under load, or in the runs before. They were always chosen before a run. Between a tenth and a third were left out. The 256 VMs for 159 relays were taken as they came.
- **There is no tap.** So these runs cannot say whether the packets that arrived late, or from two relays at once, left that way. The earlier runs found that nearly all had not.

A machine of clients *kept up* if the drill itself said that its timings count. We began to report those apart after the first five runs.

## Every run

Each has seed 1. The last two columns are the worst 1%'s good-picture time, and the bystanders who ever froze. With no fault, that is all viewers who froze after the fault's usual time.
The targets are 95% and 1%. Two more runs were void, since their starting time had passed, and one with spinners was stopped in its first seconds.

| Build | Relays | Fault | Hosts took | Failovers: p50, p99, longest | No picture | On all machines | On those that kept up |
|---|---|---|--:|---|--:|--:|--:|
| `be7a0fa3` | 34 of 360 seats, with `--egress` | none | 5.6% | | 0.06% | 80.9%, 5.8% | 82.7% (35 of 48) |
| | | kill | 4.5% | 0.53, 1.2, 2.0 s | 0.11% | 88.4%, 1.5% | 99.3%, 0.15% (38) |
| | half of them on three cores | pause | 7.2% | 0.55, 2.5, 5.0 s | 0.37% | 67.8%, 15% | 75.7%, 10% (37) |
| | the other half | cut | 5.6% | 0.54, 1.2, 1.6 s | 0.11% | 93.3%, 6.2% | 94.0%, 1.1% (38) |
| `be7a0fa3` | 20, with no `--egress` | kill | 6.2% | 0.53, 1.0, 1.2 s | 0.26% | 91.7%, 13% | 95.0%, 5.3% (25 of 32) |
| `038b6b1f` | | kill | 4.6% | 0.52, 0.68, 1.1 s | 0.36% | 91.3%, 30% | 92.6%, 30% (22) |
| `be7a0fa3` | with a spinner on every core | kill | 6.8% | 1.4, 14, 41 s | 5.7% | 27.2%, 72% | 41.8%, 69% (1) |
| about `27b58f6c` | with none | kill | 8.5% | 0.57, 4.2, 9.5 s | 1.1% | 75.7%, 40% | 76.2%, 33% (19) |
| `038b6b1f` | | kill | 8.0% | 1.1, 7.0, 9.6 s | 4.1% | 42.8%, 47% | 42.9%, 38% (12) |
| `198f64ff` | 40 of 400 seats, with `--egress`, on smaller VMs | kill | 5.7% | 0.53, 1.6, 2.6 s | 0.58% | 81.6%, 30% | 82.9%, 18% (26 of 64) |
| and [leaving a busy host](leaving-a-busy-host.md) | | kill | 6.7% | 0.54, 2.1, 3.3 s | 0.67% | 67.2%, 22% | 91.3%, 9.3% (21) |
| `7666f7ad` | 159, for 60,000 viewers | kill | 18% | 5.4 s; some never | 47% | 0%, 97% | 0.5%, 96% (5 of 97) |
| `7eda1cbe` | 60, for 18,000 viewers | kill | 7.5% | 0.53, 2.6, 3.8 s | 0.49% | 91.5%, 12% | 92.6%, 16% (25 of 72) |
| | | pause | 7.8% | 0.53, 2.5, 3.6 s | 0.76% | 84.5%, 24% | 89.1%, 19% (23) |
| | | cut | 6.3% | 0.53, 1.3, 2.0 s | 0.27% | 94.7%, 2.3% | 96.3%, 0.69% (32) |
| | | none | 7.1% | | 0.49% | 70.1%, 12% | 98.5% (36) |
| `7eda1cbe` | 40 of 400 seats | kill | 5.6% | 0.52, 1.5, 3.9 s | 0.18% | 96.4%, 4.3% | 97.1%, 4.1% (44 of 64) |
| | | pause | 6.4% | 0.51, 0.99, 1.2 s | 0.11% | 95.9%, 3.9% | 97.9%, 1.4% (38) |
| | | cut | 6.1% | 0.52, 2.0, 4.6 s | 0.31% | 84.9%, 4.8% | 95.2%, 1.5% (40) |
| | | none | 6.3% | | 0.04% | 98.3%, 6.4% | 98.7% (42) |
| `7eda1cbe` | 20, as the scenario has them | kill | 5.2% | 0.52, 1.8, 2.1 s | 0.20% | 93.4%, 15% | 97.2%, 11% (44 of 64) |

All but the runs of 159 and 60 relays have `zone-lost.yaml`'s 7,200 viewers. At `7eda1cbe` each relay had four of its VM's eight cores, and `--egress` of 450 Mbps, or 600 in the last run.

## The answers

**The targets were not met on all machines in any run.** The worst 1% kept 95% in two runs of three on 40 relays, and in none on 60. Bystanders who froze were never under 1.5%.

**The test machines alone miss the target for bystanders.** With no fault at all, 6 to 12% of the viewers froze in the same span of time, and the worst 1% kept 70 to 98%. That is the range of the runs with a fault.
In the nine runs of `7eda1cbe`, all but 17 of 48,000 freezes that were no failover came within two seconds of a stall, a drop or a robbery on a machine of their path. So the rig cannot show that the relays meet that target, nor that they miss it.
In the cut on 40 relays, 68 of the worst 72 viewers were on one machine of clients.

**Whole frames did not make it worse.** On the same machines, `038b6b1f` froze more bystanders than the newer build in both pairs, and took more CPU. Both emptied relays whose tunnels dropped packets. The hosts changed far more from one pair to the next than the builds differ.

**Three faults were the product's.** A relay [kept its viewers on a busy host](leaving-a-busy-host.md). A low relay [was sent a camera by each of the others at once](../../bugs/cluster/a-rush-onto-one-low-relay.md).
And 159 relays [still collapse](../../bugs/cluster/a-collapse-at-159-relays.md), though no longer from their own messages.

**Cores.** While its viewers failed over, a survivor took 1.29 cores for 523 of the thin mix, and 1.27 for 526 of the fuller one. That is about 405 a core, for 305 before. The tunnel took 1.2 to 1.5 cores more.
With cores filled to 78%, the target needs about 285 to lose any zone, and 355 to lose its largest region. That supposes clusters of up to 60 relays, and leaves nothing for busy hosts.

## What got worse

- **A zone that returns fills more slowly on busy hosts.** After 45 s, the 60 relays' zone had 23 to 34% of its viewers back, for 68% before. Each relay that leaves or returns stops the evening out for 15 s.
- Relays that had left busy hosts were called back just after the zone's return, and had to stay for a minute. We did not trace why the region seemed to have no room then.
- At 159 relays, 47% of all watching had no picture, for 40%.
