# Bug 50: a source with a delay exceeded the keyframe budget

Found by the check in real Chromium and the check on real processes.

**How it showed.** By SRT at its usual latency, with viewers who kept asking, there were 11 keyframes in 4.87 s. The budget is 10 in 5 s.

**The cause.** The ration compared captures with the present. A request is answered by a picture that was captured the source's delay earlier, so the window was shorter by that delay.

**The fix.** The ration notes how long before the last request its answer was captured, and adds that to the window. A source that is past the deadline is [bug 49](bug-49-a-backlog-of-keyframes.md).

**The cost.** Once the budget is used up, such a source's next keyframe is later by its delay.

**The test.** `TestASourceWithADelayKeepsToTheBudget` fails without the fix, from a delay of 100 ms.

**A stock WHIP encoder** behind an uplink queue of 2 s still made 11 keyframes in 4.8 s, on real processes. The relay asked again every 350 ms while the answers waited in that queue,
and charged only those that it had seen. Now each request to such an encoder is charged. `TestKeyframesThatAreStillOnTheirWayCountTowardTheBudget` tries queues of up to 8 s:

| Rule | Most in 5 s | Longest with no request |
|---|--:|--:|
| As before | 16 | 3.8 s |
| Two on credit, and a prompt answer cancels the debt | 10 | 3.1 s |
| Two on credit | 10 | 1.7 s |
| **One on credit** | 9 | 0.62 s |

It costs a request that is lost twice up to 275 ms more for each further try.
In one run each on real processes, the budget broke before and held after. The picture was back 2.7 and 2.9 s after the link, for 5.2 and 5.9.

**That seemed later than promised, and was the rig's doing.** Its link fixes a packet's time of leaving as the packet arrives. So what had queued at the lower rate still left at that rate, and frames were 2.0 s late for 2 s after the link was said to have recovered. The picture was back within 0.9 s of that.
With a queue that drains at the link's present rate, it is back in 0.4 to 0.7 s on twelve seeds: `TestAStockEncoderThatHasFilledItsUplinksQueueIsBackInTime`.
