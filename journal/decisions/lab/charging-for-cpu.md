# Charging a simulated relay for its CPU

## The problem

In the simulator the worst 1% kept a good picture 97% of the time when a zone was lost, and on real machines 42 to 64%. The simulator charged nothing for work, so no relay was ever busy, refused an offer for want of CPU, or lowered a layer.
The real rig shows all that, but needs root and six idle cores, and like runs differ widely. Nothing in CI could fail on it.

## Options

| | |
|---|---|
| Tell each relay a load, and make nothing late | This exists as `Options.Busy`. It forces the busy modes on in any scenario, but work causes no lag, and so lag causes no work |
| Freeze the relay for the price of each thing that it does | Not built. Nothing would gather during a long turn, and gathering is why a real loop gets cheaper as it fills |
| Time the relay's real code | Not built. A seed would no longer give one run, and the kernel and the cipher, which are half the cost, do not run in the simulator |
| **A loop that takes turns, at fixed prices, beside a queue of handshakes** | Chosen |

The budget of handshakes, the loop's wait between turns and the record of when packets left are the shipped types, which were already free of clocks or were made so. A change to them therefore changes the model.
The ranks of handshakes are copied from package `server`.

## The prices

[The lab's page](../../../docs/reference/lab.md#relays-that-pay-for-their-work) derives each. They were fixed from the bench's published figures before the first run of a fault, and not changed afterwards.

| Viewers a core | real | model |
|---|--:|--:|
| top layer, Zipf 1.1 | 449 to 468 | 484 |
| the fleet's mix, on clean links | 705 to 787 | 769 |
| sends a second to a viewer of the top layer | 43 | 41 |

The first two rows only show that the model does its sums, since the prices come from them. The third is the model's own.

**A wrong guess.** The first check of the fleet's mix gave 588, and seemed to show a wrong price. Its viewers had thin links, on which a frame's packets are paced apart, and so took 64 sends a second. The bench's mix has clean links. Real paced links cost more too.

## Beside the real rig

The clients are the rig's: 330 viewers, 55 cameras and three relays. "Before" is the code just before relays learnt to put video before handshakes, which treats load as `5e48cfb0` does, with this model put on it. Load is what the new relays report before the fault.

| Share of a core | load | runs | before: bystanders frozen | before: viewers with no standby at 15 s | after: frozen, and with no standby |
|---|--:|--:|--:|--:|--:|
| 50% | 0.52 | 2 | 0 | 71, 100 | 0, 0 |
| 42% | 0.62 | 2 | 0 | 212, 240 | 0, 0 |
| 35% | 0.70 | 11 | 0 to 9% | 226 to 256 | 0, 0 |
| **32%** | 0.71 to 0.74 | 12 | **15 to 51%** | 249 to 276 | **0, 0** |
| 30% | 0.73 | 2 | 19, 20% | 254 | 0, 0 |
| 25% | 0.94 | 2 | not run | not run | 0, 23; and some who failed over stayed dark |
| the real rig, before | 0.39 to 0.65 | 10 | 5 to 100% | 35 to 258 | |

The model has the rig's two faults, but its bystanders begin to freeze at a load that is about 0.2 higher. It lacks the pauses of garbage collection, which came three times a second on the old relay, and the host's noise. We did not add a price to close that gap, since none was measured.
So the scenario in CI has 32%, which we chose after these runs, as the most CPU at which the old code failed in every one. It is a harder load than real relays get through.

With the model put on `5e48cfb0` itself, the test fails for each fault: 90, 43 and 33 of 213 bystanders freeze after the kill, the pause and the cut.
On six fresh seeds of the new code, with each fault, no bystander froze, no failover took over 1.25 s, and the worst 1% had 95.1 to 98.9%.

## What it still shows

- At 32%, `base_flows` broke on two seeds of fourteen. In the one that we read, viewers waited 2.3 s for a first picture before the fault, while 40 joined each second. At 30% it happened on the one seed that was run.
- A relay's load hardly rose when its viewers went from 116 to 168: from 0.75 to 0.80. Past 0.75 a loop waits longer between turns, which makes them cheaper. So the load says little there of how much room is left.
- In the model, a kill, a pause and a cut come out nearly alike. On the rig they do not, but neither do two runs of one fault.
