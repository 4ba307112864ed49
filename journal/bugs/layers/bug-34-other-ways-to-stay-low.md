# Bug 34: other ways to stay low after a dip

Found by the search in simulation.

**How it showed.** A viewer never climbed again: with a keyframe every second, under a limit below its own video's rate, and on a WebSocket. Generated dips on six kinds of queue showed two more ways.

| Cause | Fix | Test |
|---|---|---|
| A probe waited for a second with no keyframe | It waits 3 s, on every layer. That is `c879b96` again, and [what it uncovered](bug-53-a-layer-low-at-an-edge.md) is mended | `TestAProbeDoesNotWaitForEverOnAHigherLayerEither`, `keyframe-every-second` |
| A thin base layer that flowed counted as trouble, and did not lift the limit under it | It is no trouble unless the link is congested. Calm video well over a limit, by more than any bucket holds, lifts it | `TestAThinBaseLayerThatFlowsLiftsALimitUnderIt`, `limit-under-the-video` |
| Over TCP only the top edge was asked about, by clusters that the window cut short | After two searches in vain, the nearest edge is | `TestOverTCPASearchInVainIsFollowedByOneForTheNearestEdge`, `websocket-after-a-dip` |
| The dip made four keyframes late, so the layer was withheld for 5 minutes, and nothing probed | Not when the link has fallen under the layer's rate | `TestALayerIsNotWithheldForALinkThatFellUnderIt` |
| Where the video filled a thin pace, a cluster's time ran out before its turn came | After searches in vain it waits longer | `TestOnAThinLinkAClusterComesToWaitForItsTurn` |

The scenarios are in `scenarios/regressions`.

## The cost

Of bugs 33, 34, 52 and 53 together, in the mean of the 84 pinned scenarios, of which 41 changed:

| | before | after |
|---|--:|--:|
| video | 1,665 kbps | 1,666 kbps |
| padding, as a share of video | 5.11% | 5.18% |
| frames' age at p99 | 193 ms | 192 ms |

The largest rises in padding among the main scenarios are in `misleading-addresses`, from 2.9 to 3.6%, and `far-and-late`, from 0.85 to 1.35%.

## What is left (open)

On seeds 1 to 20 `limit-under-the-video` and `websocket-after-a-dip` hold, and nobody stays low in `keyframe-every-second`.

- **The fall itself** could freeze a viewer for about 3 s, while the queue that it filled drained or TCP recovered. [Over UDP](a-steep-fall.md) that is partly mended, and `steep-fall` is expected to fail.
  [Over a WebSocket](../tcp/what-tcp-holds-back.md) it is mended, and so is the false crowd that kept one low.
- **A WebSocket behind a queue of a few packets** stayed a layer or two low, with no dip at all. That [is mended](../tcp/a-websocket-behind-a-short-queue.md) for one that has the queue to itself.
- **A few viewers at one address, on links of their own,** can pass for a crowd on any carrier, as they did before these fixes. In a group of under eight, members pad in proportion to their layers from the second ramp on.
  Links in about that proportion then read alike, and a member who has agreed is not tested alone again. `few-at-one-address` is expected to fail.
  We had the heavier members go on repeating ramps alone, and leave the group once two had found no more room. Of seeds 1 to 40, 6 then broke and not 7, and one of those with freezes that were new.
