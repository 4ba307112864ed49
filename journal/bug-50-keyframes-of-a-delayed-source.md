# Bug 50: a source with a delay exceeded the keyframe budget

Found by the check in real Chromium and the check on real processes.

**How it showed.** By SRT at its usual latency, with viewers who kept asking, there were 11 keyframes in 4.87 s. The budget is 10 in 5 s.

**The cause.** The ration compared captures with the present. A request is answered by a picture that was captured the source's delay earlier, so the window was shorter by that delay.

**The fix.** The ration notes how long before the last request its answer was captured, and adds that to the window. A source that is past the deadline is [bug 49](bug-49-a-backlog-of-keyframes.md).

**The cost.** Once the budget is used up, such a source's next keyframe is later by its delay.

**The test.** `TestASourceWithADelayKeepsToTheBudget` fails without the fix, from a delay of 100 ms.

**What is left.** A stock WHIP encoder behind an uplink queue of 2 s still made 11 keyframes in 4.8 s, on real processes. The relay asks again every 350 ms while the answers wait in that queue,
and charges only those that it has seen. The spent budget then kept a viewer dark for up to 3.1 s after frames were fresh again. No fix has been tried: to charge requests would also slow the
recovery from one that was lost. `TestKeyframesThatAreStillOnTheirWayCountTowardTheBudget` is expected to fail.
