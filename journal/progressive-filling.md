# The bottleneck is the unit

**The problem.** Under [the beat](shared-uplinks.md) each viewer bids for a layer and reads the verdict from its own noise. That broke a
promise in a quarter of the survey's crowds, and in 34 of 40 behind a policer. The same code did far better when it was
[told the capacity](named-sites.md). So the task was to measure a bottleneck once, for all behind it, with or without a common address.

This is `internal/bwe/share`, under `--policy bounds`. Every figure here is the simulator's, with the Go viewer.

## The design

**One ramp.** Every 4.73 s of the wall clock, all viewers pad to the same rate, which grows by a factor of e in 0.8 s. Each stops when its
queue begins to grow. That is progressive filling, the definition of max-min fairness, with the network doing the sums. Fitting
the curve of the queue gives the moment at which the link became full, and so the viewer's fair share. On `crowds/floor.yaml` a viewer behind
Wi-Fi read 2.21 to 2.28 Mbps of a true 2.25 in twenty ramps running. It needs no message, so nested bottlenecks, a lying
neighbour and a Bus that is away need no rules of their own.

**A group** is the viewers of one address or named site. Its relays exchange a tally of fixed size four times a ramp, and only those
that have viewers there hear it. The median reading says when the link was full. What the relays were sending at that moment is the capacity
(223.2 to 224.3 Mbps of 225), and that rests on no viewer's report. The sums lower members at once when newcomers arrive, and hand out what
the fair shares leave. A told capacity is a ceiling on the same sums, so there is one allocator.

**[Finding groups](finding-groups.md).** A crowd's link gives the same reading again and again, and more to a viewer who repeats the ramp alone. A private link
gives no more. An address only starts that count, so a carrier's customers go back to their own probes. Viewers with no common address are also matched
within a relay, by delays that move together. They get their fair share and no leftovers.

**A policer** drops nothing until the ramp is at about twice its rate. The moment is plain, but the factor shows only in some 25 packets a viewer.
So the group averages it over four ramps, and then empties the bucket once in sixteen.

**Beside TCP** the queue is there before the ramp. All members then add 4 kB at the same moment, and the step in delay is the time that this takes at the fair share.

## What was tried

| Question | Tried | Result |
|---|---|---|
| How do holders of leftovers pad? | Not until the ramp passes them | The floor's capacity read 207 to 236 Mbps of 225 |
| | In proportion to their layer (kept) | 223 to 224, and the ramp passes the fair edge exactly when the total is within 85% |
| How is a fair queue kept from squeezing leftovers? | Ramps end just past the group's sums | Members who ended at different rates read each other's absence as room: 289 Mbps of 225 |
| | The receiver of leftovers pads faster first | It froze for 235 to 291 ms behind FQ-CoDel |
| | A witness pads slower, and sees whether it is delayed (kept) | Harmless. Behind a fair queue there are no leftovers |
| How does a crowd climb beside TCP? | It does not | 24 `crowds/download` cases: 2 broken, 83% good, some on the base layer throughout |
| | Ramp until the losses are heavy | 14 broken, 93% good. A crowd that overloads its link looks like TCP, and then read 11 Mbps of 0.48 |
| | Ramp to the next layer, and rest after losses (`f94b740`, removed in `d482c08`) | About 70% good: squeezing TCP costs as many packets as overload does |
| | Pulses (kept) | 6 broken, 91% good |
| What makes a viewer suspect company? | Any overuse on a link that has carried more | `field-vans` padded 15.2%, against 8.7% with no ramps |
| | Only a reading under what it has carried (kept) | 10.9% |

## Wrong guesses

- That a flat delay is room. A queue that is full is flat too, and so a ramp now counts only from a queue that is near empty.
- That two viewers whose delays match share a queue. Two on like links of their own, sent the same keyframes, match perfectly.
- That equal flows lose equally at a policer. They kept in step, and some lost nothing and climbed. The padding's packets now vary in size.
- That a viewer who lies can harm only itself. One that reported a private limit was let out of its group, took the top layer, and displaced a neighbour's leftovers.
  After three ramps in agreement it now stays.

## Results

`steadycast survey crowds --seeds 1-40 --policy bounds` at `c9dae4b`, beside [the beat's baseline](../docs/results.md). Seeds 1 to 24 were worked on.

| kind | broken: beat | ramp | worst 1%: beat | ramp | kbps: beat | ramp |
|---|--:|--:|--:|--:|--:|--:|
| `small` | 2 | 0 | 99.4% | 99.5% | 1,529 | 1,289 |
| `floor` | 2 | 1 | 98.5% | 98.4% | 1,366 | 1,190 |
| `hundreds` | 5 | 6 | 98.8% | 96.0% | 811 | 661 |
| `no-address` | 4 | 14 | 99.2% | 75.0% | 1,326 | 973 |
| `carrier-nat` | 0 | 2 | 100.0% | 99.7% | 1,653 | 1,651 |
| `policer` | 34 | 3 | 22.7% | 31.2% | 1,269 | 795 |
| `shaper` | 23 | 2 | 23.0% | 99.7% | 1,837 | 1,575 |
| `download` | 19 | 11 | 24.2% | 26.4% | 1,441 | 1,197 |
| `steps` | 1 | 6 | 96.7% | 98.5% | 1,315 | 989 |
| `real-encoders` | 5 | 0 | 98.3% | 99.0% | 1,543 | 1,293 |
| `starved-relay` | 19 | 17 | 70.0% | 81.1% | 1,387 | 1,150 |
| `mass-join` | 4 | 3 | 99.2% | 99.7% | 897 | 728 |
| all 480 | 118 | 65 | | | | |

Once settled members sat out the ramps of a stalling relay (`c82e20f`), `starved-relay` broke in 9. The rate is lower throughout: leftovers come late,
and not at all without an address, behind a fair queue or behind a policer.

On seeds that nobody had looked at (`survey search/crowds --seeds 1001-1066`, `c9dae4b`) the gain is within chance, and the worst cases are worse:

| | broken of 66 | good picture | worst 1% | frozen | kbps | padding |
|---|--:|--:|--:|--:|--:|--:|
| beat | 20 | 97.6% | 60.0% | 0.64% | 1,172 | 9.0% |
| ramp | 18 | 94.6% | 15.0% | 1.30% | 895 | 8.3% |

Seeds of 1 to 20 on which a scenario broke a promise. A blank was not run.

| scenario | beat | ramp | at |
|---|--:|--:|---|
| `crowds/small` | 16 | 6 | `9d1f550` |
| `crowds/newcomers` | 3 | 2 | `9d1f550` |
| `crowds/others-traffic` | 3 | 5, its own seed among them | `9d1f550` |
| `crowds/quiet-fall` | 3 | 6 | `9d1f550` |
| `crowds/floor`, `thin`, `sites` | | 0 | `9d1f550` |
| `crowds/floor-faults` | | 5, all `base_flows`; none at `c9dae4b`. The cause is not known | `9d1f550` |
| `regressions/site-cut-one-way`; `stampede`, seeds 1 to 8 | | 0 | `c9dae4b` |
| `regressions/site-guessed-allowance` | | 4 | `c9dae4b` |
| `office`, seeds 1 to 8 | | 6, all `no_lockstep` | `c9dae4b` |
| `misleading-addresses`, seeds 1 to 8 | | 5, its own seed among them | `c9dae4b` |

The office's moves that we looked at came 33 and 47 s after its link had doubled. `9d1f550` is meant to mend that, and took `crowds/floor` from 4 seeds to none.
The one seed of `office` that was run again, 3, then held: worst 1% 100.00%, 72.6% of the link filled, padding 5.8%.

**So the ramp does not yet replace the beat.** It is far better behind shapers and policers, and for small crowds with an address. It is worse where there is none.

## What still fails

- **Crowds with no common address** begin by probing alone, and overload a thin link for 5 to 15 s before they find each other. Some pictures are then over 2 s
  late, and the last moves can fall after 30 s and count as lockstep. With a buffer near 50 ms their delays hardly move, and they may never find each other:
  `search/crowds` seed 24 is frozen 30% of the time, and 1.3% under the beat.
- **With no common address behind FQ-CoDel or a policer**, those who are not padding see nothing, and climb alone again and again.
- **Constant traffic behind FQ-CoDel** gives way to the ramp, so the share reads too high, as under the beat.
- **A starved relay** still freezes some members, most often behind FQ-CoDel.
- **A far member** (150 ms each way, in `rfc8867/5.5`) hears of the queue late, and is frozen more than under the beat.
- **Pulses** read to within about 30%, and too high when the buffer is nearly full.
- A viewer who lies from its first report can take one top layer. Neighbours keep their fair share, but one may lose its leftovers.
- The package is 2,000 lines, where 800 were planned. It has not been run on real sockets or in a browser.
