# Many viewers behind one uplink

**The problem.** Each of 400 viewers in an office, probing alone, finds a fast and idle link. They all climb, the queue
overflows, and they all fall. They sit on different relays, and an address says little about who shares a queue.

## Three designs

1. **Independent viewers**, with random spread and a memory of failures. Commit `599c483`.
2. **One beat.** Every relay takes slots of 1.21 s from the wall clock. In each, viewers pad to their layer's rate over 0.85,
   or bid for the next layer. The link adds them up, and exactly those behind a queue see it rise. This is `internal/uplink`.
3. **A budget** that the relays share over NATS. It is built for [sites that an operator names](named-sites.md), where it is measured
   against the beat. Finding such groups by correlated delay was not built.

| design, scenario | good picture | worst 1% | frozen | median changes | most in a second | fill |
|---|---|---|---|---|---|---|
| independent, `office.yaml` seed 5 | 53.5% | 27.5% | 8.5% | 28 | 171 of 400 | 83.4% |
| beat, `office.yaml` seeds 1-10 (`c9e2a8b`) | 100.00% | 99.92% at worst | 0.000% | 0 | 10 of 400 | 81-82% |
| budget, `office.yaml` seed 5 (`82ae490`) | 100.00% | 100.00% | 0.00% | 0 | 3 of 400 | 81.0% |

At `9102e90` the beat held on seeds 1-10 with a worst 1% of 100.00%. At `82ae490` it held with a relay killed (seed 1) and NATS down (seed 3), each of
which had broken a promise before. On `misleading-addresses.yaml` seed 6 the independent viewers had 51.8% (worst 1%: 34.0%) on
the campus. Spread and memory slow the swing down, but no viewer ever learns where 85% is.

The beat has no message to lose and no leader to kill. A viewer who lies misleads its own feed, and can take no more than one top
layer. The price is padding, and clocks that agree.

## The survey

`steadycast search --crowds --seeds 1-132` makes one link with 2 to 1,000 viewers, from barely enough for base to plenty, with any
queue and one twist. It is harsher than an office: often all watch one or two cameras, so their keyframes coincide. Each cell is
the runs with no violation, and the mean of the worst 1%. Other work lies between the two commits, notably the
[frame in hand](../ages/playout-delay-in-the-go-viewer.md), which hides many single freezes.

| links | runs | before (`038215f`) | after (`2704354`) |
|---|---|---|---|
| all | 132 | 71, 94.8% | 79, 95.4% |
| drop-tail | 62 | 42, 96.3% | 41, 96.7% |
| CoDel | 24 | 16, 99.0% | 19, 98.2% |
| FQ-CoDel | 27 | 11, 93.9% | 14, 93.8% |
| policer | 19 | 2, 85.8% | 5, 89.9% |
| barely enough for base | 19 | 7, 91.6% | 8, 91.6% |
| TCP in the queue | 12 | 6, 91.1% | 6, 93.5% |
| steps in capacity | 12 | 9, 99.2% | 6, 98.4% |
| coming and going | 12 | 5, 99.1% | 9, 98.1% |

Violations fell from 5,020 to 3,084. The gain in runs is modest: builds that differ little differ by three runs, and steps got worse.
Padding over the survey did not fall (8.8% to 8.9%), since what calm crowds save is spent behind policers.

## What it took

**Knowing that there is a crowd** mattered more than anything done with that knowledge. One viewer who probes alone, or takes its
neighbours for TCP, can keep a thin link in disorder. The opposite mistake left lone viewers beside a download on the base layer.

- A sign must belong to the beat: a rate fails when others bid and passes when nobody does, or passes alone and fails on the beat.
  Each sign doubles how long the belief lasts. TCP that is seen to give way cancels a belief that has only one.
- An address is a hint. If a third of a relay's viewers from one address have found a crowd, the rest are told.
- Content neighbours are silent. A newcomer beside one viewer on the top layer failed its own probe, and stayed on base for good.
  On a wide link that is nearly full a probe misses only narrowly, so a newcomer who sees that presses for a while.

**Asking less.** After four futile rounds a viewer rests, and sends one scout of 60 ms a round. Padding on `office.yaml` fell from
7.2% to 5.6%. A viewer whose base layer has just broken asks for nothing and sends no parity, which had added a third to a link that
was already full. Where the base layer alone is over 85%, it pads in one slot of four.

**TCP in the queue.** No slot can pass, but on a full link a stay slot's slope is the crowd's part of it: 0.014 with an eighth of the
link, 0.06 with three fifths. So the crowd stops bidding to find the limit, and climbs when that number says that all can.

**A policer.** Its bucket swallows a train of 350 ms. But it adds up, so a crowd that has met one pads for 950 ms of every slot, and
takes no leftovers. That costs over 20% in padding.

**Stepping down** is spread over up to 7 s, and called off when a slot passes. One who has had to give a layer back must win twice.

**A fair queue hides an overload** from all but the largest flows, so viewers below the top pad in every second stay slot unasked.
**Slots of 1.25 s** made a round of 5 s, which divides the keyframe period and is a whole number of frames. Hence 1.21 s.

**Newcomers' drains.** In `crowds/thin.yaml` four newcomers each began an 8.6 Mbps test for a policer in the same moment, and a neighbour froze. Their scouts had
risen, but within the error. We tried two cures, on that file and on a cut of it to 40 s in which all join within 3 s:

| | frozen, seeds 1-24 | violations | frozen in the surge, seeds 1-80 | violations, and on how many seeds |
|---|--:|--:|--:|--:|
| before | 0.026% | 1 | 0.127% | 3 on 2 |
| a drain that raised the queue at all has met the limit | 0.025% | 11 | 0.111% | 1 on 1 |
| after any rise, a drain needs a clean scout at its own speed | 0.005% | 0 | 0.096% | 29 on 3 |
| both | 0.005% | 0 | 0.148% | 33 on 5 |

We kept the second. It freezes least, but the evidence is mixed, and it was the file's own seed failing that made us look. A surge on to a thin link can still go badly.

**A viewer left out behind a policer.** One in `crowds/small.yaml` stayed on the base layer for 158 s. It kept measuring what its neighbours left, and never bid, since
no slot had spilt for it. A policer that gives a quarter less than last time is now taken for the crowd's, and that viewer waits 35 s. On four shared policers over
12 seeds the worst 1% went from 36% to 68%, but more bids meant more freezes: 0.16% of the time, from 0.11%, and `steady` broke 36 times, not 14.

**One viewer's noise.** In `harrowgate.yaml` one of the office's 400 went down to base for 29 s, while some 75 kept the top layer. We could not make that run
happen again in a smaller one, so the cause is inferred. Leftovers fill the link until its stay slots read up to 0.007 over, and each viewer reads that to within 0.006.
The middle layer yields after so many failed slots that the top must have gone, and among hundreds one has such a run by itself. So it now also needs six standard
errors of evidence. Replaying the readings of that office alone (300 s, seeds 1-8) gave 0.16 such steps expected, all on one seed, and none with the new rule.
Counting only the plain failures did as well there, but six viewers behind FQ-CoDel in `crowds/small.yaml` then broke `right_layer`.

## Wrong guesses

- That content viewers could sit the bids out. Bids then passed wrongly, and the floor went to 88% load.
- That a standing queue shows TCP. A crowd at 97% keeps one too, and so does the wake of a fall in capacity. It must last through a
  silence, must not be draining, and the crowd's padding must add little to it. With a looser test ten viewers stayed over 85% for 42 s.
- That a hopeless bid would be harmless if it rose only in its last 100 ms. So short a reading is too noisy to steer by: a thin
  link's worst 1% went from 87.7% to 83.5%. Never committed.
- That the middle layer could wait for the top to go first when a link falls a little short. The queue that built up meanwhile broke
  its pictures too. The run that it was meant to cure had a worst 1% of 90% without it, and 90% and 67% in two tries with it.
- That a crowd on few signs could wait before yielding, as a lone viewer does (`5aa0f75`, removed in `3ca8fcf`). The chance of
  yielding grew meanwhile, and some went down two layers: `crowds/quiet-fall.yaml` broke on 3 seeds of 6.
- That two peeks were soon enough for those on the base layer. When the link doubled the others took the room first, and the last
  was up after 26 to 31 s. With one peek it is 14 s, and 21 s at worst.
- That one remembered share would do for all kinds of slot. Viewers on base starved for 100 s.
- That a flat delay means room. A full queue is flat too.

## What still fails

- **Constant or on/off traffic behind FQ-CoDel.** The queue serves video first and drops the other flow, so we see nothing, and take
  leftovers that count as over 85%. Good picture is then 25 to 35%. We know of no sign to go by.
- **Behind FQ-CoDel** a press squeezes those who hold leftovers, and now and then freezes one for a moment.
- **A policer** is found only once it drops something. If all fit on the top layer at 85 to 100%, it never does. In a small group some
  never find the crowd, and stay low.
- **Over 90% full on base alone**, newcomers' probes freeze each other, in some runs for a minute, before they settle.
- **Beside TCP** up to a few per cent of the time is frozen, and a straggler can take over a minute to climb.
- **On/off traffic**, and many joining at once, leave a link over 85% for some seconds, or move too many together.
- A lone viewer beside on/off traffic is still taken for a crowd at times: `regressions/passing-traffic.yaml` breaks on 3 seeds of 12.
- On `misleading-addresses.yaml` seed 5 (`9102e90`) a lone viewer, `fading-19`, reaches the top 3.6 s late. The other nine seeds hold,
  and all ten once did. The cause is not known, and it does not happen with `--only fading`.
- A stalled relay's viewers miss slots, so a neighbour's bid can pass wrongly. After the viewers' own machine stalled, two of ten
  once stayed on base for 35 s. Neither has been looked at again.
