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
