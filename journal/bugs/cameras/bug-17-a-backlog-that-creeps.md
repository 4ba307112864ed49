# Bug 17: a backlog that crept was fresh without bound

Found by the audit of tests and documents and the review of the camera's side.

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

## A queue that wanders

A queue that rose for a quarter of an hour was learnt as a slow clock. The baseline then climbed through a backlog that stood on it, until that was within luck of nothing.
Now, for the first hour, and only while the lows stand a sheer step above where they began, the drift since the start is reckoned afresh each minute from all of them, at the least rate that they bear out (`backlog/hindsight.go`).
With a queue that wanders by 100 ms and a step of 200 ms, in 100 runs of 90 minutes, these many had a date over 72 ms too young:

| the clock | no step | step at 2 minutes | at 5 | at 25 |
|---|---|---|---|---|
| true | 6, and 6 before | 5, for 31 | 10, for 30 | 7, for 18 |
| 100 ppm slow | 8, for 8 | 6, for 35 | 9, for 36 | 7, for 16 |
| 100 ppm fast | 17, for 17 | 48, for 94 | 34, for 66 | 32, for 32 |
| 0.1% fast | 55, for 55 | 90, for 90 | 61, for 61 | 60, for 60 |

`TestABacklogBehindAQueueThatWandersIsNotTakenForDrift` fails without it, and `TestASourceOnAQueueThatWandersIsLiveOnceItsBacklogHasGone` guards the other side.

**The cost.** Behind such a step, the worst date from a clock 100 ppm slow is 114 ms too old in the median run, for 30, so a source that is 200 to 300 ms behind loses pictures that had just been in time.
On a route that changes by up to 120 ms every 7 minutes, 3 runs of 40 lost pictures in six hours, for 1. After a backlog of 150 ms that drains gently, a slow clock's pictures can stay up to 200 ms too old.

**What failed.** Withholding drift with no step as well left healthy sources up to 244 ms too old for good. Feeding what was withheld back in each minute made it add up.
A backlog that drained was fitted as a fast clock, and left up to a second withheld. So nothing is once the lows have sunk by more than a queue wanders, and never over 200 ms.

## A queue that wanders for hours

Its falls were followed as a fast clock's gain, and its rises stood as backlog, so the baseline sank without bound.
Now up to twelve hours of lows are kept while they lie within 250 ms of one line, which gives the clock's rate (`backlog/corridor.go`).
If one of them was on time, and they have fallen in ten minutes about as far as they have risen, the baseline keeps to that line, within 30 ms. A queue that wanders looks the same backward; a backlog that forms does not.

Thirty runs each, at a picture a second, for clocks that are true, 50 ppm slow and 50 ppm fast:

| Runs that lost over 3 minutes by the test's count | Before | After |
|---|---|---|
| Wanders by 150 ms, 24 hours | 12, 16, 7 | 1, 1, 0 |
| By 200 ms, 8 hours | 15, 16, 7 | 0, 0, 0 |
| By 200 ms, 48 hours | 30, 30, 22 | 0, 0, 0 |
| The same for 24, with a backlog of 1 s every two | 27, 30, 15 | 0, 0, 0 |
| By 240 ms, 8 hours | 14, 18, 7 | 1, 1, 1 |

| A real backlog, and a true clock: ms too young in the median run, and the worst | Before | After | The first try |
|---|---|---|---|
| 500 ms, on a wander of 100 | 14, 155 | the same | 400, 433 |
| 150 ms more every 50 minutes, on 100 | 74, 406 | the same | 1,249, 1,414 |
| 200 ms, on 100 | 43, 155 | 43, 208 | 124, 273 |
| 500 ms from the third hour of 24, on 200 | 166, 663 | 166, 637 | 668, 684 |

**The cost** is in the last two rows: the sinking had leant to the safe side. With the fast clock the last median is 440, for 298. Such a source's age is from arrival, and is stated so.

**The first try** had neither condition. It kept the baseline from falling under any earlier one, at the least rate that the corridor allowed. A random walk with a floor only climbs, so that wore every backlog away.
**The second** only raised the baseline. One that had wandered too high then made each fall of the queue look like a backlog being sent, which cost 1.4 s of picture about twice an hour, and the test its seed 4.

## What is left

- [A creep that a real clock could make](bug-31-delays-that-nothing-reveals.md). A queue that rises evenly for minutes is one, as is a step that a fast clock has made up before its rate is known. The worst of the runs above was 291 ms too young, as before (`TestNoQueueThatWandersPassesForDrift`).
- **A clock that NTP slews** by 500 ppm sends, to the nanosecond, what a backlog does that creeps at that rate. Its reports do not help: both their clocks are slewed, and a queue holds them up as it does the pictures.
  Forgiving it is this bug again, so it stays dark (`TestAClockThatNTPSlewsCostsNoPicture`). A wall clock that comes to rest on ours is a hint, but so is a clock that was ahead by just the backlog.
  Nor does a server's `Date`: see below.
- **A backlog that drains by 0.04% on a busy link** is followed as a fast clock's gain, and leaves its source dark (`TestABacklogThatDrainsForMinutesOnABusyLinkLeavesNoAge`).
  The lows of whole hours do not mend that safely: see below.

Each of those tests is expected to fail.

### Tried and left out: the lows of whole hours

The quickest picture so far was carried on at the least rate between the lows of the last four hours, and no backlog was counted from more than 75 ms under that.
A step between two minutes' lows began the four hours again. In 100 runs of 8 hours at one picture a second, for clocks that were true, 50 ppm slow and 50 ppm fast:

| | without | steps of 200 ms begin again | of 112 ms | of 75 ms |
|---|---|---|---|---|
| wanders by 200 ms: still losing pictures after six hours | 50, 64, 32 | 5, 64, 31 | 11, 64, 31 | 49, 64, 32 |
| drains by 0.04%: the same | 97, 97, 96 | 0, 0, 1 | 0, 0, 1 | 8, 22, 3 |
| a backlog that grows by a step every 50 minutes: runs whose worst date got younger | | all, by up to 1.2 s (steps of 150 ms) | 49, 29, 59, by up to 0.8 s (110 ms) | 6, 4, 3, by up to 0.2 s (70 ms) |

It cannot act for four hours, so neither test would pass. It does little for a wandering queue unless the clock is exactly true. And each form takes some real backlog for drift, since a small step hides in a minute's wandering.
Raising the baseline itself was worse: it wandered up from there, and a backlog of 500 ms was worn away. A clock 0.05% fast whose backlog crept as fast was also shown 14 s late.

### Tried and left out: the server's `Date`

Each answer bounds the server's clock to within a second, and many at different phases narrow that. What the clock had provably lost was forgiven, in 100 runs of the slew of 600 ms.
ffmpeg asks about every 30 s, at a phase that moves by a frame at most, and with such answers 85 runs still lost pictures. With questions of our own at random phases, 3 did, and none if they came every 5 s.
But a gateway gives its own `Date` and passes on its camera's reports. When its clock was slewed, or ran 100 ppm slow, a standing backlog of 500 ms was shown in 91 to 100 runs.
Forgiving only a backlog that creeps while the clock is lost would narrow that, but not end it: a gateway that is slewed while its backlog creeps sends the same timestamps, reports and dates as a healthy camera that is slewed.
