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
