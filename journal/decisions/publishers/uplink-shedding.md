# A publisher and its uplink

**The problem.** An uplink must carry every layer that fits in 95% of it. At that load each keyframe builds a queue, so a
detector that goes by delay would shed layers that must stay. Yet when the uplink really falls, every byte sent before the
news comes delays the base layer. And whatever goes wrong here goes wrong for every viewer of the camera.

## The first design, and how we knew that it would not do

It paced at twice the video's rate, limited the bytes in flight, and eased off by a fixed factor after a loss. It is in the
tree up to `328c5dd`. It passed nearly all of the seventy cases written for it. Then we generated uplinks at random
(`steadycast search --survey --uplinks`), and one in nine had a good picture under 75% of the time. Each special case had been
right for its own test, and none of them knew the one thing that mattered: at what rate this link is full, and who fills it.

The second design measured that, with one small estimator for each question. Three of them have since given way to
[the viewers' estimator, prober and pacer](one-estimator-for-uplinks.md). This page keeps the reasons for what stayed, and its figures are the second design's.

| Question | Answered now by | From |
|---|---|---|
| How fast is the link itself? | `bottleneck` | The spread of packets that left together |
| Is this loss an overflow, or chance? | `losses` | Page's test on *runs* of losses. A fade is one run; a full queue makes many |
| At what rate is it full, policer and others included? | `bwe.Estimator`, `policer` | What got through between two drops, or while there was a queue |
| Whose is the queue? | `crossTraffic`, `bwe.Estimator` | Others', if the link is much faster than the video. TCP's, if the estimator finds it elastic |
| Must a layer go? | `shortage` | Too little delivered by a full link, or harm that goes on |
| May it come back? | `bwe/probe`, `bwe/selector` | Clusters of padding, and a memory of failures |

On uplinks that we had not looked at (`steadycast search --survey --uplinks --seeds 5001-6000`, 946 viewers):

| | Good picture | Frozen | Under 95% | Under 75% |
|---|--:|--:|--:|--:|
| `898e415` | 92.5% | 3.1% | 171 | 106 |
| `854b73e` | 97.1% | 1.0% | 75 | 38 |

Relays and viewers changed between the two as well. But on seeds 1 to 400 their first changes moved 92.39% only to 92.44%, and this one to 96.4%.
Of the 75 that are left, 32 are beside TCP, 23 have slow, late or outsize frames or ignore requests, 9 have on/off traffic, and 7 share a link.

Each cause is a file in `scenarios/regressions/`. Good-picture time with `steadycast sim FILE --seeds 1-6`, at `328c5dd` and at `854b73e`:

| | What was wrong | Before | After |
|---|---|--:|--:|
| `lossy-uplink` | Bursts of loss passed for overflow, and repairs came too late | 72.7% | 100% |
| `thin-policed-uplink` | Bursts were dropped, and so were their doubled repairs | 78.9% | 100% |
| `uplink-back-behind-codel` | Padding in bursts was dropped though its rate fitted | 61.5% | 99.97% |
| `uplink-falls-to-base` | The base layer kept a queue in the modem that it could not drain | 86.3% | 100% |

## Shedding

From `go test ./internal/send/upload -v -run Shrinking`, at 30 ms one way:

| from 8 Mbps to | shed after | the base layer meanwhile | all back, after the recovery |
|---|---|---|---|
| 4.5 Mbps | 0.9 s | never frozen; 147 ms old at most | 3.5 s |
| 2.2 Mbps | 0.4 s | never frozen; 156 ms old at most | 4.1 s |
| 800 kbps | 0.3 s, two layers | frozen for 0.3 s | 7.9 s |

**A collapse is arithmetic.** News of a fall takes a round trip and a report, about 100 ms, in which 65 KB leave; a top keyframe
makes that over 100 KB. At 500 kbps they take 1.7 s to drain, of the 2 s that are promised. So the sender forecasts the queue from
what is in flight, sends nothing into it, and asks for a keyframe just as it ends. The relay reports at once when a frame's packets
come far apart. On 100 falls from 8 Mbps to 500 kbps the promise broke 16 times with the first design, twice with the forecast, and
never with the early report too. It still can, by a tenth of a second, and at 350 kbps no sender could be sure of it.

**Just at a layer's rate** the uplink delivers the mean and never catches up. Where trains show that clearly, the layer is shed
before it has done harm, and goes on for a second so that its viewers move down without a freeze. At first a probe could then pass
on the same link: one at 5.39 Mbps shed the top layer six times in 150 s. No probe is now made where it would barely pass.

**Beside TCP**, yielding only gives our share away. But a standing queue may as well be other cameras', where shedding is the cure.
Two guesses were wrong. Taking any queue on a wide link for TCP's left a camera on a shared link frozen 16% of the time. Taking
any queue that fell for TCP's mistook neighbours who had just shed, and all of them took their layers back at once. What is left
is patience for 1.3 s, when a queue comes out of a calm, while the estimator makes up its mind.

## Pacing

A queue is better kept at the camera, where the base layer and repairs can pass it and a keyframe can skip it. So the pace keeps to
the bottleneck, and to the limit where going faster loses packets. A limit must be able to rise by itself: one measured beside TCP
outlived it, and held every keyframe late for 26 s more.

Strict priority for the lower layers was a wrong guess. With keyframes five times the mean on all layers at once, on 5.8 Mbps,
they kept passing the top keyframe and stretched it into a freeze: 3.4 s in 40, on one seed of ten. Each layer down has a head
start of 40 ms instead, and any frame that is about to freeze passes the rest.

Moving a layer's keyframes whenever they happened to meet another's, and not only after a failover, made no difference that we could
measure (96.55% against 96.59% on 250 odd encoders), and was dropped.

## Parity

Ten frames a second with 2% loss cannot live on repairs: a frame time and one round trip use up 200 ms, and all 20 seeds of that
test failed. [Parity](../layers/repair-or-parity.md) now follows each frame where the uplink loses packets and has room. More is not better,
since it delays the keyframe behind it. When it might fill 95% of the link, a layer froze too long 14 times in 20 seeds; at 92%, 12 times; at 89%, 5. It is 90%.

Parity in readiness for TCP's losses was a wrong guess. On a link that steady cross traffic nearly filled, it made the very queue
that called for it.

## Restoring

Waiting longer after each relapse was a wrong guess: with the layer shed, the next relapse goes unseen. An uplink that falls every
15 s made 12 changes in 150 s. The second design held its probes for longer, to meet the relapse in padding. Now the packet pairs see it, and start the selector's wait afresh.

## What still falls short

[The counts](one-estimator-for-uplinks.md#what-still-falls-short) are on the other page. These are the causes that no design has removed.

- **TCP in a deep queue.** At its crest 300 ms of queue and [the clock's margin](../ages/frame-age.md) leave a keyframe no time, whatever the
  camera does. If it sheds at TCP's start, it may take a whole sawtooth to learn that it need not have.
- **On/off traffic that overloads the uplink.** The promises go by the mean, but the camera takes each burst for a relapse and stays low.
- **Cameras that share an uplink** have no word with each other. They shed together and climb a layer at a time, which is usually
  fair. But one that keeps its top layer can hold the others on the base, and on a link that barely carries all their base layers
  a queue can stand for long.
- A base layer alone on 5% to spare has no room for parity, so loss there still freezes it.
