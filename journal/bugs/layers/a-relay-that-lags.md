# A relay that lags, on links that we had not tried it with

**The problem.** `harrowgate.yaml` broke a promise 73 times, and 69 were viewers behind a policer who stepped down while their relay stalled.
Our stall scenarios had deep queues, and viewers who had settled long before. The whole fleet takes half an hour to simulate, so we
first cut it down to 160 such viewers on two relays. That takes 20 s, and 26 of them were demoted.

Then we asked what else had never been tried together. [`lab/surveys/lag.yaml`](../../../lab/surveys/lag.yaml) puts 210 viewers on seven kinds of link,
under six kinds of lag. It found two faults that were worse than the one we were looking for.

| on both relays | worst 1% before | after | violations before | after |
|---|--:|--:|--:|--:|
| stalls of 100 ms every 800 ms | 65.95% | 99.87% | 19 | 0 |
| stalls of 150 ms every second | 81.24% | 97.89% | 16 | 1 |
| stalls of 40 ms every 200 ms | 99.99% | 99.99% | 0 | 0 |
| reports read 300 ms late | 67.36% | 99.17% | 85 | 5 |
| reports read 100 ms late | 81.78% | 99.82% | 33 | 0 |
| viewers join during the first kind of stall | 48.85% | 99.39% | 149 | 1 |

That is seed 9, on which the faults were found, so it flatters. On seeds 1 and 3, the second, fourth and last rows had 3 to 7 violations each,
and a worst 1% of 95.4% to 98.7%.

## What was wrong

**A policer's rate left bytes out.** It is what passed between two drops, over the time between them. A report that waited to be read makes
its packets doubtful, and those were skipped, bytes and all. One link of 4.7 Mbps read as 0.8. A doubtful packet that arrived now counts.

**A relay that read late thought that it was asleep.** One that runs half the time must send twice as fast while it runs. Late reading was
told to the feed as a string of short stalls, so it paced at 8 Mbps into a 4.3 Mbps link. A deep queue hid that. A shallow one dropped
part of every keyframe, with no repair to be had, and the picture stayed frozen for the whole 30 s. The relay now says which kind of
lateness it was, and a deaf feed keeps under the link's rate. A NACK is also judged by when it arrived, not by when it was read.

**Nobody could climb during stalls**, for two reasons.

- Ruling out a policer took one unbroken train of two thirds of a second. Viewers tried for ever, and padding came to half of the video.
  Now short trains add up, less what the bucket could have regained between them. We also considered adding up their bare lengths. That always
  ends, but would pass a policer that every gap refills.
- Stalls every 800 ms keep time with [the beat](../../decisions/shared-links/shared-uplinks.md), whose round is 4.8 s, so a bid met a stall at the same place each time. A viewer who has proved its
  link, knows of no neighbours, and has not had one bid through in 11 s of stalls, now takes the layer without one.

**The test for a policer ended with its bucket empty**, and the next burst of video lost a packet. A repair had always hidden that. There
are now no bursts for 150 ms after it.

**A stall passed a policer off as a tiny queue.** The two are told apart by a second train, which a policer drops only if its bucket is
still empty. After a stall it was not, so one viewer was given the top layer on 2.7 Mbps. A late check now gives way to another drain.
And readings that stalls leave too short to answer by are pooled.

**That viewer then flickered**, every second, and nothing stopped it. The feed restarts lower when a layer that it has only just reached breaks,
and goes back up by itself. Breaks during a stall are held against nobody, so the selector never learned. It now gives a layer up at the second such
relapse in 10 s, whoever is to blame. On seeds 9 to 14 of the last row `steady` then broke no more, where it had 19 times on one seed alone.

While the relay lags, an audit that fails by less than the band's width is also put off.

## Newcomers to a relay that reads late

Every lag that we had tried fell on viewers who had settled, or was over in 15 s. A random schedule showed a newcomer on a perfect link who sent not one probe while it lasted.
A late report was taken for the sign of a stall, so its timing was thrown away and every train stopped. But lateness that lasts is only a longer way back: the packets left on time, and
the viewer's clock says when they came. So after a second of it the reports are believed, and the round trip is taken from when they arrived.

Who may then probe is a trade, since a probe that goes wrong is stopped late and repaired later. The survey's links, with 25 viewers on each, and `changing-links.yaml`; seeds 1 and 2:

| under a lag of 300 ms | newcomers: good picture, worst 1% | `changing-links`, 200 s of lag: worst 1%, `base_flows` |
|---|--:|--:|
| reports not believed, as before | 48.8%, 34.1% | 96.3%, 6 |
| believed, and all probe as usual | 99.7%, 98.0% | 99.1%, 23 |
| only those probe who want a higher layer | 99.7%, 97.5% | 98.9%, 33 |
| only those who have not yet met their link's limit | 88.3%, 44.4% | 99.8%, 7 |
| **those, and any who want more and came at most 20 s before the lag** | 99.7%, 97.5% | 99.8%, 7 |

The fourth row was our guess. It fails because a first trial may miss by chance. On seeds 3 and 4, which had no part in the choice, newcomers went from 49.4% to 99.97% under 100 ms, 48.5% to 99.6% under 300 ms
and 47.6% to 99.4% under 600 ms. But there `changing-links` got a little worse: 99.5% to 99.3%, and `base_flows` from 10 to 20.

## Newcomers to a relay that stalls often

That made us try newcomers under every long fault. Kills, pauses, cuts and a lost coordinator cost them nothing. But with more than two stalls a second most never left the base layer:
no train started for 100 ms after a stall, the short drains that were left never added up to a policer's bucket, and a bid that was cut short neither won nor counted as forestalled.

Now the wait is no longer than the stall, four clean drains that the relay cut short count as a yes, and so does a bid that keeps being cut short, for a viewer who is alone at its address.
175 viewers who join while the busiest of three relays stalls for 80 s; seeds 3 and 4:

| stalls | good picture | worst 1% | frozen |
|---|--:|--:|--:|
| 50 ms in 500 | 99.6% to 99.98% | 78.9% to 98.5% | 0.000% to 0.000% |
| 100 ms in 400 | 74.6% to 95.7% | 30.1% to 38.5% | 0.146% to 0.123% |
| 60 ms in 300 | 70.7% to 98.4% | 32.4% to 50.5% | 0.019% to 0.061% |
| 40 ms in 200 | 65.3% to 96.7% | 29.7% to 38.4% | 0.005% to 0.095% |
| 25 ms in 100 | 67.3% to 76.1% | 39.1% to 29.7% | 0.004% to 0.015% |

The price is that a viewer behind a policer may be given too much once, and freeze. At first it was again and again, with `steady` broken 58 times in the fourth row, because the yes was remembered as
"no policer here". Without the rule about addresses, an office of 60 all took their layers unbidden, and was frozen 1.5% of the time. The worst 1% is still bad: the viewers that are left low are behind policers or on jittery links.

## When the stalls end

An outside check saw one viewer on a 30 ms queue demoted a second *after* its relay had stopped sleeping half the time. In `sim` it was one viewer in 240, and 84 in 600 once the stalls came and went three times. There were two causes.

- For a second after a stall, the feed paced as if the next were coming, at over twice the layer's rate. With no stall to let the queue drain, a keyframe overflowed it. The share of time awake now takes in how long the relay has been running since.
- The overflow brought on an audit. Loss leaves probes out, so the tally stood still at 16% while the audit lost nothing, and the brake's patience ran out on it. The brake now waits for news.

The second alone took the 84 to 57, and both to none. Three other patterns of stall on the survey's links broke just as many promises as before.

## Wrong guesses

- Our first cure for the deaf relay was only to cap its pace. That left the second after the lag, when the cap had gone and the belief had not.
- Our second told deafness from sleep by whether the feed had sent anything meanwhile. Between two frames it had not. Only the relay knows.
- We took the band to be too tight for a policer, whose rate is read only to a packet in a hundred, and lowered both thresholds by 0.15 of it (16198fa).
  But the viewer who suggested it was held down by something else: a rough reading, from the next layer's trial, overruled an exact one. With that
  mended, 1,200 viewers near the edges broke nothing with either band, so the second band went.
- Not trying the next layer at all, once a policer is known to be too slow for it, saved padding. But that trial is also how viewers behind
  a shared policer notice each other: over 24 seeds their `base_flows` violations went from 277 to 407.
- Parity for what was sent just before a relay turned deaf changed nothing, and was not kept.

## What is left

- With reports 300 ms late, a loss in the first tenth of a second, or a burst that parity does not cover, costs a freeze of about 650 ms.
- A top layer that fills 84% of a link with CoDel or a shallow queue has no room to make up for a relay that sleeps 15% of the time. It freezes now and then.
- A viewer who suspects neighbours during stalls still waits for a bid. In an office that fills while its relay stalls, some wait until the stalls end.
- Stalls of 300 ms every 2 s break the picture each time, so no new layer is ever proven, and a newcomer restarts on the base layer after each. That keeps `safe_restart`, and breaks `no_phantom` and `steady`.
- A policer that several viewers share is [still served badly](../../decisions/shared-links/shared-uplinks.md), with or without lag.

## Under the new policy

`internal/bwe/lag.go` keeps four rules of all the above, each in force for 1.5 s after a stall. We switched each off in turn, on 30 cases of the survey's `faults/starved-relay` and on seeds 1-8 of the
regressions with stalls or late reports. The figures are for `stalls-of-every-kind.yaml`, where nothing else is said.

| without the rule that | worst 1% | `no_phantom` | |
|---|--:|--:|---|
| (all four) | 98.71% | 0 | |
| only congestion takes a layer away | 96.38% | 6 | and 2 in the survey |
| the room left beside a layer is not measured anew | 98.12% | 1 | |
| a backlog is paced at the link's rate | 98.60% | 0 | `slow-feedback-and-loss.yaml` is frozen 0.046% of the time, not 0.013% |
| the layer's own edge is not probed | 98.70% | 0 | padding is 2.4% of the video in `join-during-frequent-stalls.yaml`, not 2.0%, on a relay that is short of time |

A fifth rule put off the search for a higher layer too, once a link's limit was known. It changed nothing but a tenth of a percent of padding, and went.

**A ramp is steered by reports.** It doubles every 550 ms until one says that the link is full. A relay that had stopped reading for a moment held its padding back, and then took the ramp up where it
had got to by the clock: 2.8 Mbps into a link of 450 kbps. That froze a viewer in 16 of 500 random schedules. The ramp now ends for good at the first late report. A lone viewer whose picture has
little time to spare also ends it soon after the limit that it found by itself, which cured most of another 12. We first applied that to every lone viewer, and a newcomer could then no longer make room for itself beside a neighbour.

## A crowd that never climbed

**The problem.** On a host that took CPU away, `steadycast bench` broke `right_layer` in 3 runs of 18. Its viewers have one address, so they are a crowd. Stopping the relay with `SIGSTOP` for 20 ms
in about every 150 did the same at will. We guessed that a late ramp had been read as the link's capacity, but a log of the readings showed that none had found the link full. Hardly any were read at all.
A ramp ended for good at the first late report, it takes over three seconds, and a crowd has no other way to climb.

Two things passed for a relay that had stopped reading. After a real stall the reports that had waited are read one after another, which prolongs the span of lateness. In `sim` that takes no time, so no stall there had shown it.
And when the load generator is held up, all viewers fall silent at once. That made no queue in their reports, since the kernel stamps the arrivals.

We tried two rules. Thirty viewers behind one ample link join a relay that reads late now and then. The figures are good-picture time, on seeds 1-8.

| reports are read late | before | a ramp goes on through 100 ms of that | **a crowd gives up one ramp, and no more** |
|---|--:|--:|--:|
| by 40 ms, for 60 ms in every 1.3 s | 61.6% | 100%, all climbed in 9.6 s | 100%, in 14.4 s |
| by 120 ms, for 300 ms in every 2.1 s | 61.6% | 61.6% | 100% |
| by 300 ms, likewise | 61.6% | 61.6% | 100% |
| the same, on a link with room for the middle layer | 61.3% | 61.3% | 99.86%, frozen 0.07% |
| the same, with room only for the base layer | 100% | 100% | 99.99%, frozen 0.01% |

The second rule won, since it does not depend on how late the relay is, and a single late spell is treated as before. Its price is a ramp that is stopped late. Members whose share is settled still sit ramps out.
With 300 viewers and the relay stopped as above, 0.1%, 17% and 2.5% of the top layer's frames came without it, and all of them in three runs with it.

**A gap between two thresholds** turned up on the way. The relay tells its feeds of a report that waited 20 ms, but a feed counted only those that waited 50 ms towards a habit. A steady lag between the two
interrupted every probe for ever, so nobody climbed, alone or in a crowd, under either policy. Both now use one constant. Our scenarios had tried no steady lag so slight.

**What is left.** In four of the real runs, with and without the mend, up to 8 viewers in 100 stepped down one layer soon after their first climb, with no congestion. No promise broke. It did not recur once we were logging for it.
