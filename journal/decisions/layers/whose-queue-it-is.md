# Whose queue it is

**The problem.** Beside Cubic in a queue of 300 ms, a viewer had no picture for 13% of the time. When the download began, the relay took the rising queue for its own, and the rate at which its packets came out of that for the link's.
It stepped down twice, read a link of 10 Mbps as 300 kbps, and stayed on the base layer for 25 s. Later, at each crest, it held video back until a queue had drained that it had not made.
The cause was one rule: `Gauge.Usual` took no queue of over 200 ms for a habit, so any deeper one counted as ours.

## What was built

`path/others.go` regresses how unevenly our packets arrive on how unevenly they left. Out of our own queue they come evenly, and the slope is 0. In a shared one the slope is the others' share of the link.
It needs no bursts and no padding, since frames leave pauses enough. Once a queue has been over 130 ms for a second, and has passed 200 ms, with a slope over a half and little loss, it is *foreign*.
It then gives no reading of the link, is no congestion, and counts as the link's habit however deep it is. Crowds, cameras and WebSockets are left as they were.

Five viewers on 10 Mbps, among others of the same cameras. These are means of seeds 401 to 405, which nothing was tuned on.

| | No picture | kbps | Changes a minute | Good picture |
|---|--:|--:|--:|--:|
| Before this and [the derived margin](a-margin-from-the-links-own-variation.md) | 13.3% | 2,252 | 3.0 | 67.1% |
| After | 10.6% | 2,279 | 2.5 | 64.6% |

By itself, on twelve other seeds, it gave 10.8% for 12.1%, and 2.2 changes for 4.0, at the same rate. Good picture fell from 70% to 67%, since a viewer who has stepped down stays on the middle layer for longer.

**The target of 5% at no lower a rate is missed.**

## What failed

Six viewers on 10 Mbps, on seeds 1 to 4 or 1 to 6. Luck moves each figure by up to a point. The test then also judged queues that stayed under 200 ms.
That added a change of layer in one case of the survey, and such queues never had the fault, so they are now left alone.

| | No picture | kbps | Changes a minute |
|---|--:|--:|--:|
| Before | 11.6 to 12.1% | 2,290 | 3.6 |
| Frames as bursts, at twice the link's rate | 11.5% | 2,181 | 4.3 |
| Not waiting for the queue to drain, wherever TCP is known | 9.4% | 2,299 | 2.5 |
| The test above, with `Usual` unchanged | 9.8% | 2,241 | 1.8 |
| **The test above** | 10.3% | 2,319 | 1.6 |
| That, and never blaming the layer for a break | 10.4% | 2,320 | 1.6 |
| That, and asking for no keyframe for 200 ms at a crest | 9.6% | 2,234 | 1.7 |
| Overflowing the queue 30 ms sooner, to make TCP give way | 14.4% | 2,129 | 7.2 |

- **Bursts gain nothing here.** They reach the queue sooner, and lose more packets when it is nearly full.
- **Everything else only trades rate for dark time.** The top layer's frames are a few milliseconds late whenever the queue is full, which it is once in about 6 s.
  The relay hears of that a round trip later, and the queue makes that 340 ms. With the new keyframe, a freeze takes about 650 ms, which is 10% of the time.
  Only a lower layer gets through a crest, and to take it for each would be twenty changes a minute.

## Why a camera through the agent froze more

The queue never falls under about 210 ms, and the viewer counts the round trip of 50 ms. That leaves a frame about 130 ms of age in the troughs, and 45 ms at the crests.
In the comparison that showed 86 to 92% frozen, the agent logged 110 to 140 ms of its own, so frames were on time only in the troughs.
In the simulator, on 6 Mbps, frames that count as 27 ms old at the relay give 3% without a picture, and 60 ms give 18%. No way of sending mends that: the frames must be younger, or the viewer must take [a delayed picture](../../../docs/guides/delayed.md).

We ran that again with real processes: raw pictures on a pipe, and Chromium behind `steadycast link` on 6 Mbps, for 45 s, twice.
At `5e48cfb0` the page was frozen for 99 and 100% of the time, and the agent's oldest frames were 150 to 200 ms old. Now they are about 80 ms old, and the page is frozen for 46 and 50%.
We did not find out how much of that gain is the agent's, and how much this change's. **The target of 10% is missed.**
