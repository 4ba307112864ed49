# The bottleneck is the unit

**The problem.** Under [the beat](shared-uplinks.md) each viewer bids for a layer and reads the verdict from its own noise. That broke a
promise in a quarter of the survey's crowds, and in 34 of 40 behind a policer. The same code did far better when it was
[told the capacity](named-sites.md). So the task was to measure a bottleneck once, for all behind it, with or without a common address.

The probe is `internal/bwe/ramp`, and the rest is `internal/bwe/share`. Every figure here is the simulator's, with the Go viewer.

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
gives no more. An address only starts that count, so a carrier's customers go back to their own probes. Viewers with no common address
form a group by the share that they read.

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
| | One member pads slower, and sees whether it is delayed (removed) | Behind a fair queue it read a link to itself, and climbed by that |
| | Members on lower layers stop at their edges, until a ramp has shown that they are delayed with the rest (kept) | Without it 12 of 216 crowds broke a promise, and not 8 |
| How does a crowd climb beside TCP? | It does not | 24 `crowds/download` cases: 2 broken, 83% good, some on the base layer throughout |
| | Ramp until the losses are heavy | 14 broken, 93% good. A crowd that overloads its link looks like TCP, and then read 11 Mbps of 0.48 |
| | Ramp to the next layer, and rest after losses (`f94b740`, removed in `d482c08`) | About 70% good: squeezing TCP costs as many packets as overload does |
| | Pulses (kept) | 6 broken, 91% good |
| What makes a viewer suspect neighbours? | Any overuse on a link that has carried more | `field-vans` padded 15.2%, against 8.7% with no ramps |
| | Only a reading under what it has carried (kept) | 10.9% |

## Wrong guesses

- That a flat delay is room. A queue that is full is flat too, and so a ramp now counts only from a queue that is near empty.
- That two viewers whose delays match share a queue. Two on like links of their own, sent the same keyframes, match perfectly.
- That equal flows lose equally at a policer. They kept in step, and some lost nothing and climbed. The padding's packets now vary in size.
- That a viewer who lies can harm only itself. One that reported a private limit was let out of its group, took the top layer, and displaced a neighbour's leftovers.
  After three ramps in agreement it now stays.

## The first results

`steadycast survey crowds --seeds 1-40 --policy bounds` at `c9dae4b`, beside [the beat's baseline](../../../docs/reference/results.md). Seeds 1 to 24 were worked on.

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

## From there to the default

We swept the pinned crowds over 24 seeds and the survey's over 30, sorted what broke into classes, and removed the causes, largest first.

| What broke | How we knew | The cause | The mend |
|---|---|---|---|
| `crowds/quiet-fall`, on 21 seeds of 24 | Its viewers with no common address joined their group one by one, over 50 s | Each had to prove twice that it got more alone. At 96% load those trials met each other, and the last ramp's queue | Those who read a ramp alike skip the next. Six of them repeat it alone, and what they find counts for all |
| A settled viewer lost a layer, in 4 of the 5 broken crowds of `steps`, `policer` and `shaper` that we traced | Each time it was within a second of a ramp's end | A short buffer or a policer dropped packets before a report could stop the padding, and GCC counted the losses | A ramp's own losses are forgotten. Once the capacity is known a ramp ends by itself, at 40 ms of queue |
| `crowds/floor-faults` moved too many at once | The group's size fell from 98 to 28 for a moment after a kill | Viewers between two relays are in no tally, so the share looked three times as large | The share goes by the largest size of the last 9 s. Changes are spread over 2 s, since a keyframe may take 1 s |
| After a fall a group read nothing for a minute | Half of it was on one layer and half on the next | The link was full before the ramp had reached the second half's video | Members pad in proportion whenever their layers differ, and not only when some hold leftovers |
| A whole site fell to the base layer when NATS came back | Its capacity was then a fourteenth of the truth | A relay that had been cut off passed on the capacity of one share | It passes on none |
| A wall's focused picture stayed on the base layer, on a link of 1 Gbps | A unit test. No scenario has thumbnails | Thumbnails ended their ramps early, and were the majority | They are left out of the sums, and the rest pad as far as any of them wants |
| The far viewer of `rfc8867/5.5` stayed low, on 7 seeds of 32 | Its layer was counted at 2.2 Mbps, and not 1.5 | Its keyframes must be sent faster to be on time, and that rate was taken for its load | They may borrow half as much again from the neighbours. No seed of 40 then broke `right_layer` |
| One liar among three pushed a neighbour down | A unit test with five lies | A relay with one member took that member's word for when the link was full, and a tie counted against everybody | Relays first agree on the level, and then add up what they were sending at it. With no majority, one who reads as before stays |
| Beside constant traffic a link of 10 Mbps read 10.3 to 10.4 | We compared the estimate with the truth | The fit charged three times Akaike's price for the parameter that explains other traffic | At Akaike's own price, and with 45 ms of queue, it read 9.9 to 10.0. Links with no such traffic read 9.93 either way |

The rate was 1,305 kbps over seeds 1 to 30, against a gate that wants 1,316 on the first ten. Trying leftovers one ramp sooner added 14 kbps. Handing them out
up to 99.5% of the room and not 98% added 21, and we took 99%. Behind a policer that froze some viewers when its bucket was next emptied, so there it is 95%.

### What each rule is worth

Nine kinds of `survey crowds` on seeds 1 to 24, at `30106a6`, with one thing switched off. Two runs of the same merit differ by about three cases.

| Switched off | broken of 216 | good picture | kbps | padding | So |
|---|--:|--:|--:|--:|---|
| nothing | 8 | 98.97% | 1,339 | 5.1% | |
| fitting a shaper's bucket | 23 | 97.00% | 1,346 | 5.2% | kept |
| fitting other traffic | 7 | 99.29% | 1,347 | 5.0% | kept. The survey has no constant traffic, and without it and two other rules the crowd that has some in `crowds/small` broke `right_layer` on 2 seeds of 16 |
| light members stopping at their edges | 12 | 99.03% | 1,318 | 5.5% | kept |
| stopping just past a policer's first drop | 14 | 98.97% | 1,339 | 5.1% | kept |
| ramps that end by themselves | 8 | 99.01% | 1,342 | 5.6% | kept, for the padding and for reports that come late |
| counting what CoDel drops as queue | 11 | 99.15% | 1,341 | 5.2% | kept, on weak evidence |
| raising nobody after one low reading | 10 | 99.05% | 1,341 | 5.1% | kept, on weak evidence |
| pulses | 5 | 97.21% | 1,316 | 5.1% | kept. Fewer promises break without them, but viewers beside a download stay low |
| the member who pads slower | 10 | 99.15% | 1,348 | 5.1% | removed |
| four guards on single readings, together | 10 | 99.20% | 1,343 | 4.9% | two removed. The others are for a liar and a failover, which the survey lacks |
| three rules for odd readings, together | 6 | 99.41% | 1,346 | 5.0% | one removed. The others serve viewers with no group, who are few in these kinds |

We also broke 47 rules one at a time in the code, to see whether a unit test would fail. For 36 none did, and those now have one.

### More wrong guesses

- That whatever reads alike is one crowd, once any two of them have gained by repeating a ramp alone. Viewers on like links of their own, beside TCP, then formed
  groups: good picture on five such kinds of link fell from 97.2% to 96.4%. A gain now counts only at the level where it was found, which gave back three quarters of that.
- That members should always pad in proportion. A carrier's customers have links in proportion to their layers, so 10 of 30 such cases broke, and not 4.
- That pulses could be trusted sooner, and with no regard to what ramps had read. Beside a download good picture rose from 89.8% to 94.7%. But a crowd that all but
  fills its link was then taken for TCP, and `crowds/quiet-fall` broke on 7 seeds of 16.

### A crowd that changes relay all at once

In a drill, a relay that held all 41 viewers of a 90 Mbps link was cut off for 3 s. Five seconds later 8 of them fell to the base layer and 9 lost the top, with no drops on the link.
We guessed that the relay's stale tally had reached the group when the cut healed. That was wrong, and the moment was chance. The new relay had no capacity to go by, so it believed its first ramp,
and it added that ramp up wrongly in two ways. With nobody yet counted, all padded alike, and holders of leftovers were counted at the ramp's 1.7 Mbps while they were sent 3.7.
That read 63 to 69 Mbps of 90 at every moment of failover that we traced, and took back all leftovers at once. And viewers who arrived too late to pad were not counted at all,
though their video was on the link. When the arrivals straddled the start of a ramp, as in the drill, it read 28 to 58 Mbps.

The sum now has all the video that the relay was sending when the link filled, and the same first ramps read 83 to 89 Mbps. They are still a little low, probably because the fit expects every
flow to grow. `regressions/crowd-moves-in-a-ramp.yaml` broke on 15 seeds of 16, with the worst 1% at 85.0%, and now breaks on none, at 99.1%. With the cut at 20 other moments and four seeds each, `no_lockstep` broke 10 times,
and now it does not. We did not try keeping the old capacity while nobody is counted: a relay that had none of the crowd often never hears it, so the first ramp must be right in any case.

On `survey faults/crowd --seeds 1-20` the same two cases break, and changes of layer fall from 0.42 a minute to 0.37. Of the 120 cases of `survey crowds --seeds 1-10`, one more breaks: `starved-relay` on seed 2,
behind FQ-CoDel. An early ramp there now reads 24.8 Mbps of a true 24.6, and not 19.0. A few members have left the sums either way, and the low reading seems to have left room for them to climb alone.

## Where it stands

At `80e019f`. The beat's figures are from `2feb3eb`, on seeds 1 to 10 and 21 to 30.

| `survey crowds --seeds 1-30` | broken | good picture | kbps | the beat: broken of 20 | good picture |
|---|--:|--:|--:|--:|--:|
| `small`, `floor`, `steps`, `real-encoders`, `carrier-nat` | 0 | 99.9% or more | | 0, 0, 2, 2, 0 | 99.9% or more |
| `policer` | 0 | 100.0% | 1,077 | 18 | 89.2% |
| `shaper` | 0 | 100.0% | 1,640 | 14 | 85.2% |
| `mass-join` | 1 | 100.0% | 860 | 6 | 99.9% |
| `no-address` | 1 | 99.9% | 1,218 | 1 | 100.0% |
| `hundreds` | 2 | 100.0% | 789 | 5 | 99.3% |
| `download` | 5 | 93.5% | 1,356 | 6 | 92.9% |
| `starved-relay` | 5 | 100.0% | 1,425 | 8 | 97.2% |
| all | 14 of 360 | 99.4% | 1,313 | 62 of 240 | 97.0% |

On the gate's ten seeds the rate is 1,325 kbps where the beat had 1,355, and padding 4.9% where it had 8.9%. A viewer in a crowd waits for a ramp before it climbs, so it
reaches its layer after 7 to 10 s, and not 2.

Of the pinned crowds on seeds 1 to 20, `crowds/quiet-fall` breaks on two and `crowds/others-traffic` on one. The rest break on none. At `7dd2b84`, after a change to the handshake had
redrawn every seed, `crowds/small` broke on two.

| `search --crowds`, seeds 1 to 100 but for 46 | broken of 99 | padding |
|---|--:|--:|
| told nothing | 21 | 5.5% |
| told the addresses | 19 | 4.0% |
| told the capacity too | 19 | 2.7% |

## What still fails

- **One generated crowd in five** breaks a promise, where the aim was 15%. Being told the capacity no longer helps, so most of what is left is not the estimate's doing.
- **Where the base layer alone takes 70 to 90% of the link**, the keyframes of viewers on one camera overflow a short buffer together, and each break asks for another.
  `search/crowds` seed 13 is frozen 80% of the time, as it was under the beat.
- **Such a crowd can take its own standing queue for a download.** On seed 11 of `crowds/small`, whose base layers fill 90% of one link, a few then read their pulses
  five times too high, and climbed.
- **With no common address behind a policer**, viewers who hop between cameras lose their group, and climb alone again and again.
- **Constant traffic behind FQ-CoDel or a policer** gives way to the ramp, so the share reads too high.
- **A large crowd behind FQ-CoDel** breaks a promise in 12 of 68 cases. Its first members are given leftovers, and pad in proportion, before the rest are trusted to. Those
  then read a link to themselves, are excluded, and climb alone.
- **A quiet fall with no common address** takes up to 28 s to answer, of the 30 allowed. One ramp that a keyframe spoils is then too many.
- **Beside a download** the worst viewers stay a layer or two low, above all beside BBR, which a ramp takes for constant traffic.
- **A starved relay** now demotes next to nobody in a crowd, but its catching up still freezes a few, most often behind FQ-CoDel.
- A viewer who lies from its first report can take one top layer. Neighbours keep their fair layer, but may go without leftovers.
- The two packages are 3,100 lines with their comments, where 800 were planned. About 730 of them find out who has neighbours.
