# Bug 42, and the relay's half of bug 21: a relay's clock stands still

**How it showed.** A virtual machine that is paused or migrated may lose that time from its monotonic clock. In the simulator its viewers were then shown late frames, marked LIVE,
and stayed a layer low, or dark, for minutes.

**Causes.** The relay's bound on the camera's clock was too low by the pause. It told its viewers so, and each kept the lowest bound that it had heard.
And every later packet seemed to have queued for the length of the pause, which the gauge forgot at one part in 3,000.

**Fixes.**
- Each Pong brackets the far clock's lead over ours (`control/step.go`). If ours has stood still, the bound is raised and asked for again. If the far end's has, the bound is raised by
  what the bracket could have hidden, and its Pongs tell no time for 1.5 s. Viewers and relays both do this.
- No packet can have queued for longer than its round trip. If one seems to have, the gauge starts from it (`path/rebase.go`).

A lone relay, 20 seeds, paths of 5 to 50 ms. One viewer is behind a queue that keeps filling, and one on a clean link:

| pause | late frames, before | now | oldest, before | now | a layer low or dark after 30 s, before | now |
|--:|--:|--:|--:|--:|--:|--:|
| 60 ms | 12 | 0 | 423 ms | 399 | 15 | 5 |
| 100 ms | 51 | 2 | 467 | 405 | 17 | 2 |
| 200 ms | 35 | 0 | 498 | 370 | 15 | 0 |
| 2 s | 20 | 0 | 2,265 | 364 | dark | 0 |

**What it cost.** After a short pause, frames seem up to a round trip older for 1.5 s. After one of 60 ms the longest gap rose from 180 to 287 ms.

**Tests.** `TestARelayWhoseClockStoodStillServesAsBefore`, `TestNoFrameIsLateAfterARelaysClockStoodStill`, `TestAStepOfEitherClockDoesNotLowerTheBound`.

**A bug that the fix brought.** A browser may round its clock, and a Pong that came late in a tick then passed for a step. With ticks of 100 ms and a short path hardly a Pong was believed,
and the bound rose by 20 s in ten minutes, which leaves no picture. The bracket is now wider by the tick, which is learnt from the clock's own readings, so such a browser misses
a pause that much longer. `TestAClockThatABrowserRoundsIsNotTakenForOneThatStoodStill` shows it. No such browser was run.

**What is left.** A pause that is shorter than the round trip gives the very stamps of a path whose delay has moved from one direction to the other, so nobody can know of it.
Ages are then understated by up to the way to the viewer and 10 ms, and the phantom queue stays. Two tests show that, and are expected to fail:
`TestAStepThatIsShorterThanTheRoundTripDoesNotLowerTheBound` and `TestAPauseOfARelaysClockThatIsShorterThanTheRoundTripLeavesNoQueue`.
Until its camera answers, the relay also sends frames that it takes for younger than they are; its viewers drop them. None of this has been run on a real virtual machine.
