# Acting on a late frame before it is late

**The problem.** A viewer counts a round trip on each hop toward a frame's age ([why](frame-age.md)). With a camera 40 ms away and a viewer
60 ms, that leaves 196 ms. A keyframe takes 110 of them on a link that just fits its layer, so a 120 ms stall makes it late. The feed
used to learn that from the viewer's PLI, and the ration then held the next keyframe back: freezes of 350 to 890 ms.

We first looked for time to win back in the bound, and found none. Its drift, rounding and slack come to about 6 ms. The rest is the
way back, which messages alone cannot measure.

So some frames will be late. But a late frame need not be a freeze. With [a frame in hand](playout-delay-in-the-go-viewer.md), the gap is
about the stall, plus the camera's round trip, plus two frame times, less whatever the next keyframe has to spare. That is within the limit, if
the keyframe is asked for as the relay wakes and nothing delays it.

## One sum

`feed/outlook.go` works out how old a frame will seem when it is whole. Everything else follows from the time that is left.

| If | the feed |
|---|---|
| the pace would make a frame late, and is not the link's own limit | goes up to four times as fast |
| a keyframe would be late behind a backlog | skips to it, at the last safe moment |
| a frame will be late all the same, and a new keyframe would fare better | asks for one, and goes on sending in case it is wrong |
| a report shows that a frame came late, or lost more than its parity covers with no time for a repair | does the same |
| parity, a probe, or slowing down for missing reports would make a frame late | lets the frame go first |

A relay that runs only part of the time also paces faster while it runs, by just enough to keep up. And a keyframe that a stall
caught may be replaced in half the usual time (`keyframe.Again`).

This replaced two patches, both last seen in 328c5dd's parent. One skipped a backlog only for 150 ms after a stall. The other brought a periodic
keyframe forward to 300 ms after a stall, which suited stalls a second apart.

## Options

`scenarios/regressions/stalls-of-every-kind.yaml`, followed by 8 s of `slow_feedback`: five patterns of stall, on 36 tight links. These were
measured while the design was being built, so each pair of figures compares only with itself.

| | `base_flows` without | with | seeds |
|---|--:|--:|---|
| the frame in hand | 351 | 244 | 1-4 |
| the first form of the sum, for the two patches | 244 | 47 | 1-4 |
| bringing periodic keyframes forward as well | 47 | 70 | 1-4 |
| asking before the viewer complains | 63 | 12 | 1-8 |
| pacing faster between stalls | 38 | 16 | 1-8 |
| stopping a frame that is forecast to be late | 24 | 22 | 1-12 |
| keeping a stall's length in reserve when deciding to skip | 11 | 11 | 1-12 |

The last two were dropped, and so was bringing keyframes forward: it spends the ration that a caught keyframe needs.

## What we got wrong

- **A needless keyframe is not free.** It spends the ration, queues on the camera's uplink, and may itself be late for someone else. Our first
  sum took a pace that had been slowed for missing reports as the link's rate, and asked for too many.
- **Clearing a backlog fast only moves it** on to the link, where a keyframe cannot jump it. And that slowly rising queue was taken for TCP's.
- **The publisher has a ration too.** Waiving the distance at the relay alone did nothing. On 24 of the tightest links, through 60 stalls of 120 ms,
  seeds 1-10 had 14 freezes; with the publisher's changed, 7; and allowing that a measured pace is 5% over the link's rate, none.
- **Holding keyframes back while TCP's queue is too deep for them** gained nothing (5.7% frozen, against 5.5%).
- **Slowing harder when reports are missing** did not shorten a collapse. At 0.35 of the layer's rate for 0.7, 39 of 576 steep falls took
  over 2 s, against 40; and a congested way back froze more.

## Where it stands

`steadycast sim FILE --seeds ...`. Other parts changed between these two commits as well.

| | seeds | 758837a | 6b3b072 |
|---|---|--:|--:|
| `relay-faults`: seeds with no violation | 1-20 | 16 (at c9e2a8b) | 20 |
| the five patterns of stall: `base_flows` | 1-10 | 656 | 1 |
| `long-lossy`: frozen | 1-6 | 0.80% | 0.35% |
| one download in a queue of 200 ms: frozen | 1-4 | 2.6% | 0.44% |
| in a queue of 300 ms | 1-4 | 19.3% | 3.5% |
| RFC 8867 §5.1: frozen | 1-3 | 0.70% | 0.09% |
| §5.3 | 1-3 | 4.4% | 3.1% |
| §5.5 | 1-3 | 3.8% | 0.08% |
| §5.6 | 1-3 | 43.7% | 14.1% |

What is left:

- A stall that comes just after a keyframe, on the longest and tightest links, can still end a few milliseconds over the limit.
- While a download's queue and both round trips add up to 400 ms, no frame can be shown to be fresh.
- When 3.7 Mbps falls to about 450 kbps, what was sent before the news came must drain. From about 60 ms one way that often takes over 2 s, and
  it can from 35.
- In §5.3 reports wait 750 ms, which is longer than the lease.

## Far viewers, whose frames have 50 ms

Under the policy of `internal/bwe`, `far-and-late.yaml` broke `base_flows` 42 times a seed, where twelve are for viewers who can have no picture. We logged the packets before each freeze, and found five causes.

| What happened | Now |
|---|---|
| The feed slows to 70% when more is unreported than a healthy link leaves. It took the *larger* of a keyframe and a round trip's video for that, where a long path holds both. It then waited out a whole clump at the slow pace, on an empty link | It adds the two, and counts the wait |
| In a probe, a frame's first packets went ahead of their turns, and its last waited 28 ms for their time as well as its own | A frame is judged by when its turn will come |
| The estimator read that uneven cluster as a limit: 1.3 Mbps on a link of 16. Keyframes were then paced to it | A cluster was held back only if its packets gained delay. |
| A session's first keyframe comes before the camera's clock is known, and seemed to have taken no time. For 30 s viewers climbed to a layer that must fail | It is timed from its first packet as well |
| The sum is good to a few milliseconds and is asked twenty times a second, so a layer that just misses is taken in the end. It then froze at most keyframes, for good | `feed/latelayer.go` withholds it after four such freezes, until it has 10 ms more |

| `far-and-late.yaml`, mean of seeds 1-8 | `base_flows` | `right_layer` |
|---|--:|--:|
| the first policy | 30.5 | 17.8 |
| the new one, before | 42.1 | 24.9 |
| after, with [quicker joins](../clients/slow-joins.md) and a new estimator on cameras' uplinks | 17.6 | 18.5 |

The last rule is a trade. On the groups `ocean` and `late-*`, seeds 1-6, a first form of it took `base_flows` from 10.5 to 3.3 and the time frozen from 0.18% to 0.04%, but good picture from 88.0% to 86.5%: a lower layer counts
as bad all the time, and a freeze only while it lasts. So it now waits for four late keyframes beyond one in 15 s, which is about 3% frozen. A wider margin for every climb would have put more viewers low, and we did not build it.

At first it also counted keyframes that the relay only doubted, and took the top layer from viewers who had never frozen. Only the viewer's complaint counts now.
We also let a keyframe that would be late go four times as fast as the link's limit. Once the estimator was mended that gained nothing (0.08% frozen against 0.09%), and behind CoDel on `links/thin` it did harm (0.53% against 0.35%), so it went.

**A stall that catches a keyframe** is late whatever the relay does, on the longest links of `stalled-keyframe.yaml`. The gap until the next keyframe was 8 to 17 ms over the limit. The frame in hand was let go at 365 ms, to be safe from a late timer,
but once a keyframe has begun to arrive nothing depends on that frame. It is then held to 390 ms. Pacing a stalling relay's frames as if the next stall had begun gained nothing (2 seeds of 24 broke, with and without).

**A keyframe in a crowd** is served at the whole link's rate, and not at the viewer's share. In RFC 8867's case 5.5 the farthest viewer joined a known crowd, never probed alone, and stayed on the base layer on 4 seeds of 16.
Half of the link that its group has measured now counts for its keyframes, and none of the 16 broke.
