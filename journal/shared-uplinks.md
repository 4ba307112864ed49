# Many viewers behind one uplink

**The problem.** Each of 400 viewers in an office, probing alone, finds a fast and idle link. They all climb, the queue
overflows, and they all fall. They sit on different relays, and an address says little about who shares a queue.

## Three designs

1. **Independent viewers**, with random spread and a memory of failures. Commit `599c483`.
2. **A group with a budget**: find the group by correlated delay, elect a relay, hand out 85% over NATS. **Not built**, so
   there are no figures for it. It needs grouping, a leader, messages, and an answer for each of them failing.
3. **One beat.** Every relay takes slots of 1.21 s from the wall clock. In each, viewers pad to their layer's rate over 0.85,
   or bid for the next layer. The link adds them up, and exactly those behind a queue see it rise. This is `internal/uplink`.

| design, scenario | good picture | worst 1% | frozen | median changes | most in a second | fill |
|---|---|---|---|---|---|---|
| independent, `office.yaml` seed 5 | 53.5% | 27.5% | 8.5% | 28 | 171 of 400 | 83.4% |
| beat, `office.yaml` seeds 1-10 (`c9e2a8b`) | 100.00% | 99.92% at worst | 0.000% | 0 | 10 of 400 | 81-82% |
| beat, `crowds/floor.yaml` (a quarter of it) seeds 1-8 | 100.00% | 100.00% | 0.000% | 0 | 4 of 100 | 79-82% |

The last row is of commit `55afaf2`. On `misleading-addresses.yaml` seed 6 the independent viewers had 51.8% (worst 1%: 34.0%)
on the campus and 56.0% (48.2%) in the guesthouse. Spread and memory slow the swing down, but no viewer ever learns where 85% is.

The beat has no message to lose and no leader to kill: `crowds/floor-faults.yaml`, with a relay killed and the coordinator down,
holds on seeds 1-4. A viewer who lies misleads only its own feed, and can take no more than one top layer. The price is NTP
within 20 ms, and padding: about 10% in a crowd, against 2.4% on `steady-sweep.yaml`.

**Named sites were not built.** A name would say who shares a queue, and a capacity what to hand out. The beat needs neither,
and goes on being right when the capacity changes or other traffic takes part of it. The operator's page groups viewers by address.

## What it took

Large crowds worked first. Small and thin ones did not. These are one-link scenarios of 150 s from a throwaway generator: 2 to 50
viewers, 0.5 to 5 Mbps each, queues of 50 to 400 ms. Each cell is the runs with no violation, and the mean of the worst 1%.

| link | the first beat | commit `f7c95dd` |
|---|---|---|
| droptail | 14 of 16, 99.65% | 15, 99.99% |
| with Wi-Fi behind it | 7 of 8, 99.38% | 8, 100% |
| constant cross traffic | 6 of 6, 100% | 6, 100% |
| on/off cross traffic | 6 of 6, 100% | 5, 99.99% |
| CoDel | 5 of 8, 99.77% | 8, 100% |
| FQ-CoDel | 6 of 10, 96.79% | 5, 99.83% |
| 345 to 520 kbps each | 5 of 12, 89.15% | 9, 99.67% |
| a relay stalled 150 ms a second | 1 of 4, 99.67% | 2, 98.59% |
| one TCP flow | 3 of 6, 81.75% | 3, 82.14% |
| policer | 2 of 12, 83.05% | 4, 82.40% |

One run each of larger groups: 1,000 viewers on 700 Mbps, 200 on 100 Mbps, and 100 on 225 Mbps with CoDel or with on/off traffic
broke no promise. `scenarios/crowds/` keeps the cases that taught us something.

- **Lone probes add up too.** Fifty newcomers on a thin link filled it with probes, took their own queue for TCP, and climbed
  on TCP's tolerance. Now a crowd only bids, and nobody on the base layer bids against TCP before listening to a slot.
  That last rule took `thin.yaml` from 5 clean seeds of 8 to 12 of 12.
- **Content neighbours are silent.** A newcomer beside one viewer on the top layer failed its own probe, and stayed on base for
  good. A fast train that gets more through than a slow one gives the neighbour away. On `newcomers.yaml`'s links, good picture
  over 8 seeds went from 89.0% to 99.97%.
- **A fair queue hides an overload** from all but the largest flows. So viewers below the top pad in every second stay slot unasked.
- **Slots of 1.25 s** made a round of 5 s, which divides the keyframe period and is a whole number of frames. Hence 1.21 s.

## Wrong guesses

- That content viewers could sit the bids out. Bids then passed wrongly, and the floor went to 88% load.
- That a standing mean queue shows TCP. It fired in crowds, and the climbs ran away.
- That a queue which outlasts a common silence shows TCP. A crowd at 97% does that by itself (`floor.yaml` seed 6, worst 1% 91%).
  Its padding must also be seen to add little.
- That one remembered share would do for all kinds of slot. Viewers on base starved for 100 s.
- That a hopeless bid is harmless. At full rate they made overloads of 200%, so now they only press 15% past their share.
- That a flat delay means room. A full queue is flat too.
- That loss on the base layer of a fast link means neighbours. With that rule 57% of the beat's trains on `field-vans.yaml` were
  sent as part of a crowd. It now applies only to a smooth link in its first 45 s.

## What still fails

- **A shared policer.** Trains of 350 ms pass through its bucket, and a long lone train gets through at the neighbours' cost, so
  layers go over 85% and flicker. Holding back the probes of those who had been hurt cut padding from 18% to 12%, but left wrong
  layers in place (worst 1% from 85% to 82%), and was dropped. Emptying the bucket together, just before a slot, is untried.
- **TCP in a crowd's queue.** With two flows beside 100 viewers from the start, the crowd never saw the queue empty, did not
  know of them, and mostly stayed on base: good picture 42%. With the flows starting at 40 s it was 88%.
- **CoDel drops a packet in a slot that fails.** If it is part of a keyframe, the picture freezes for 200 to 260 ms: 3 times
  among 100 viewers in 120 s behind FQ-CoDel. A few viewers behind FQ-CoDel can also stay just over 85% for 10 to 20 s.
- **Over 90% full on base alone**, 50 viewers behind FQ-CoDel or a 50 ms queue can keep each other freezing.
- **A stalled relay's viewers miss slots**, so a neighbour's bid can pass wrongly, for some seconds. In 2 of 16 runs a viewer
  also spent 14 and 27 s a layer too low. In the one read, it had lost sight of the crowd and took the others' catching up for a fall.
- On real processes, after the viewers' own machine stalled, two of ten on a shared link stayed on base for 35 s. In another run a
  first climb took 44 s.
- Padding does not fall once a crowd is calm.
