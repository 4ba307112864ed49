# Layers on demand

**The problem.** A camera sent all three layers whoever was watching: 5,295 kbps, or 2.4 GB an hour. In a simulated fleet of twenty with one viewer, nearly all of it went nowhere.

## The design

A relay already knew which layers its viewers and pulls needed, and already told the relay that it pulled from, in a Want. It now tells publishers too.

- **A resting layer stays `live`, with its rate.** So no viewer's selector, no crowd's allocation and no pull had to learn a new state. To them it is like a layer that their relay has not pulled yet.
- **A climb waits no longer**, since any change of layer already took a request for a keyframe, and the Want travels with that.
- **Standbys are told too.** A session that has not been told is sent everything, which is all that an older relay needs. Were only the active one told, each failover would wake every layer for a round trip.
- **Not sent and not encoded are two states.** Sending stops 300 ms after the last Want. We first planned several seconds, but whoever comes next needs a keyframe either way.
  An encoder pauses after 5 s, and only once its rate is known: the band between "must" and "must not" is 5% wide, and a paused layer's measurement never improves.
- **After a change of relay, what was wanted flows for 3 s.** The camera gets to the new relay before its viewers do.
- **A relay takes nothing back while its camera is silent.** Viewers give up during an outage of the uplink, and their layer would otherwise cost a further round trip after it.
- **With the base at rest, a scrap of padding goes every 50 ms.** Both ends judge each other by RTP and its reports: failover, claims, and which of two publishers has a name.
  A second way of being alive would have touched all of those. The padding costs about 10 kbps.

| | all layers | on demand |
|---|--:|--:|
| 20 idle cameras: each uplink, kbps | 5,295 / 5,294 / 5,296 | 328 / 327 / 329 |
| Cameras on LTE uplinks: kbps shown | 1,067 / 1,074 / 1,099 | 1,164 / 1,144 / 1,213 |
| their time with no picture, % | 10.08 / 8.04 / 9.93 | 10.10 / 8.14 / 10.03 |
| their changes a minute | 2.24 / 2.23 / 2.23 | 2.60 / 2.53 / 2.32 |
| Joins at 100 ms: on the top layer, ms | 2,437 / 2,434 / 2,448 | 2,425 / 2,428 / 2,448 |

Those are seeds 11 to 13, with this change alone. On LTE the top layer lasts longer because the middle one no longer shares the uplink with it.
On 260 cases of the survey's cameras, no total differed by more than chance: 6 broke a promise, where 4 had.

## An uplink that nothing has tested

A camera used to find a thin uplink in its first seconds, by overloading it. A resting layer shows nothing, so the first viewer to climb would find it, and freeze those on the base layer.

| | Of 33 runs, on eleven uplinks, with a late climber | |
|---|--:|---|
| Let the wake find out | 6 broke `base_flows`, with freezes of up to 0.7 s | |
| **Probe when packet pairs read under the need, and once when first watched** | none | kept |

Not built: shedding on packet pairs alone, since jitter makes a wide link read as a thin one; and sending every layer for the first seconds, or probing at every start, which costs an idle camera more than it has to spare.

## A layer that seemed to take no time

A viewer that is short of time is kept off a layer by how late its keyframes reach the relay. That reading lapses after 15 s, and for a resting layer it then said zero. So far viewers, and those of a late camera,
climbed, froze, and came down again: `base_flows` broke 48 times in `far-and-late.yaml`, where it had 18. The survey's cameras did not show it. A pull that leaves a layer out had the same fault.
Such a layer is now expected as early as one that does arrive, with keyframes at a publisher's pace. On three seeds that gives 17, 21 and 12, against 18, 21 and 15 with all layers sent.

That first expectation was too slow, and a layer that is withheld is never measured. In two of the survey's ten `antipodes` cases all viewers stayed on the middle layer. Keyframes had really become slower, too:
the uplink's pace was twice what flowed, which no longer counted the resting layers. It is now twice what is offered, as it had been, and the expectation goes by that.
Those ten cases went from 769 to 1,232 kbps, and thirty others gained 177 kbps in the mean. `far-and-late.yaml` then broke 12 and 18 times on the first two of those seeds.

## What is left

- A policer that falls while layers rest is found by the next wake, as a fall is. So is somebody's upload: beside BBR, one case of twenty froze for 1.1 s at its first climb.
- A layer that has been shed comes back only when all below it would fit beside it, resting or not. Any of them may be wanted the next moment.
- The only keyframe that a paused encoder made may have been its first, which can be a quarter of the usual size.
