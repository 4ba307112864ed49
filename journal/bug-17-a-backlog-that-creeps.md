# Bug 17: a backlog that crept was fresh without bound

**How it showed.** At 1 ms a second, a picture that passed for fresh was 3.5 s older than its date after an hour. On a busy link a healthy source's dates were up to 111 ms too young.
Two faults of bug 43 had the same roots: a source whose clock was 0.2% fast was dark 93% of the time, and one with timestamps out of order could be dark for good.

**The cause.** Any rise of under 72 ms a minute was drift, at any time, so as to follow 29.97 frames a second stamped as 30. The baseline moved only once a minute,
so a fast clock's gain looked like a backlog being sent.

**The fix** (`backlog/drift.go`). A clock's rate is there from the start. It is learnt from the first minute whose twelve lows lie on a line, or else from the lows of 15 minutes.
The baseline then moves steadily at that rate, and is corrected by no more than 200 ppm, which is two crystals' difference. A floor that misses its level by more than luck
moves nothing, and after five minutes is the new level. A fast clock may give back what it has just gained, as when its source leaves out a frame.
After an absence a source has either caught up or stayed behind, whichever is nearer, give or take 200 ppm of the time away. [Bug 16](bug-16-a-backlog-that-was-forgotten.md) has the timestamps out of order.

The worst of ten runs of 12 hours, with a queue at a new random height every 3 s, in ms too young and too old:

| queue up to | clock | before | after |
|---|---|---|---|
| 250 ms | 100 ppm slow | 74, 12 | 41, 18 |
| 500 ms | 100 ppm slow | 110, dark | 60, 92 |
| 80 ms | 29.97 as 30 | 0, dark | 18, 180 |
| 250 ms | 0.2% fast | 143, 0 | 108, 54 |

**The cost.** A clock that changes its rate by over 200 ppm, as while NTP slews it, adds what it loses to every age until the source or the agent is restarted.
On a busy link, 29.97 stamped as 30 seems older than it is for the first minutes.

**The tests.** `TestABacklogThatCreepsIsNotShownAsFresh`, `TestAQueueThatComesAndGoesIsWithinTheTolerance`, `TestNothingWearsABacklogAway` and `TestAHealthySourceDoesNotGoDark`.

**Two faults of the fix,** found by trying to break it. A rate that was wrongly fast pushed the baseline down, and what that added to every age stayed for good (`TestARateThatWasMislearntAddsNoLastingAge`).
- On a route that changes by under 30 ms every 15 s, one minute's lows could lie on a line by luck, and its rate was applied to all the minutes before: 115 to 180 ms in 5 runs of 100. Their own trend now outweighs it.
- A clock that was fast only as it began, as when NTP slews it, left up to 260 ms. On a quiet link that is now given back within three minutes. On a busy one up to about 200 ms may stay.

**What is left** is [a creep that a real clock could make](bug-31-delays-that-nothing-reveals.md). On a link so busy that minutes pass with no empty queue, a step of a backlog before the rate is learnt can be taken for drift: up to 200 ms of it, in runs with a queue that wandered by 100 ms.
`TestABacklogBehindAQueueThatWandersIsNotTakenForDrift` shows that in 4 runs of 20, with dates up to 266 ms too young. `TestAClockThatNTPSlewsCostsNoPicture` shows the cost above. Both are expected to fail.
