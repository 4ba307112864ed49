# Clocks that left a healthy source dark

**Found by** tests of the fix for [a backlog that creeps](../cameras/bug-17-a-backlog-that-creeps.md). Each loss of the clock stood as backlog for good. All of this was run in virtual time only.

**A slew.** ntpd and `adjtime` change a rate by at most 500 ppm, and evenly. So a minute whose twelve lows lie within 3 ms of a line, at no more than that, is followed.
The cost is a backlog that creeps just so: it is now taken for drift, as one under 200 ppm always was. `TestAClockThatNTPSlewsCostsNoPicture`.

**A wall clock that is set back between connections.** One by which pictures came before they were taken, and which now agrees with ours, has been put right. Reports may also run up to 10 s ahead of their server's date.
The cost is a backlog that forms in the gap and is within 0.2 s of the clock's error. `TestABacklogIsToldFromAClockThatWasSet` and `TestAWallClockThatIsSetBackCostsNoPictureThoughReportsRunAheadOfTheDate`.

**A backlog that drains for minutes** is learnt as a fast clock. But a clock goes on gaining. If sixteen minutes' lows have come to rest just where the source was last on time, the rate is learnt again (`backlog/home.go`). `TestASourceComesBackAfterABacklogThatDrainedForMinutes`.
In runs of two hours on new seeds, behind queues that wander by 100 or 200 ms:

| The drain must be at least | Of 600 healthy, end over 200 ms too old | Of 2,000 with a true backlog, end over 200 ms too young |
|---|--:|--:|
| no such rule | 585 | 314 |
| 400 ppm | 5 | 348 |
| 500 ppm, as chosen | 7 | 329 |

Twelve of those fifteen have a clock that is 200 ppm fast. A first try let the lows from before the backlog count as being at rest, and forgave 90 of 100 backlogs of a clock 400 ppm fast.

**What is left.** A faster slew, one on a busy link, and a clock that is set wrong with no date each send what a late source does, which the tests of creeping and upstream backlogs forbid showing.
A drain of 400 ppm that begins after the rate is learnt still leaves 59 runs of 100 over 200 ms too old.
