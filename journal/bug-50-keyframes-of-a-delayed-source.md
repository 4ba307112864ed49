# Bug 50: a source with a delay exceeded the keyframe budget

**How it showed.** By SRT at its usual latency, with viewers who kept asking, there were 11 keyframes in 4.87 s. The budget is 10 in 5 s.

**The cause.** The ration compared captures with the present. A request is answered by a picture that was captured the source's delay earlier, so the window was shorter by that delay.

**The fix.** The ration notes how long before the last request its answer was captured, and adds that to the window. A source that is past the deadline is [bug 49](bug-49-a-backlog-of-keyframes.md).

**The cost.** Once the budget is used up, such a source's next keyframe is later by its delay.

**The test.** `TestASourceWithADelayKeepsToTheBudget` fails without the fix, from a delay of 100 ms.
