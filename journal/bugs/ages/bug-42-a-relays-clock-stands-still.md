# Bug 42, and the relay's half of bug 21: a relay's clock stands still

Found by the review of the relay. The guesses below, but for the bracket, have since been [replaced by a proof](../../decisions/ages/ask-through.md).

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

## A pause that is shorter than the round trip

It stays within the bracket, so ages were understated and the phantom queue stayed. It gives the very stamps of a path whose delay has moved from one direction to the other, and we had
concluded that nothing could be done. But the two do not need opposite answers: to take such a path for a pause only makes frames seem older for a moment.

- When both ends of the bracket move alike, by more than Pings have lately jittered, that is a step (`control/step.go`). An exchange that was under way shows only one end's move, which is remembered.
- When a queue comes to stay just as the round trip becomes shorter than ever, by as much, the gauge starts from it (`path/tilt.go`).

Six pairs of paths, of 5 to 80 ms with up to 6 ms of jitter, pauses of 15 to 200 ms, and 20 seeds: ages were understated by over 4 ms in 151 runs of 960, by up to 74 ms, and now in none. A phantom queue was left in 519, and now in one.

**What it cost.** It can be mistaken. In the pinned scenarios it was a handful of times, and no promise broke. A real queue is then overlooked until it drains.

**Tests.** `TestAStepThatIsShorterThanTheRoundTripDoesNotLowerTheBound`, `TestAShortStepOfOurOwnClockIsFoundWhereverItFalls`, `TestAPauseOfARelaysClockThatIsShorterThanTheRoundTripLeavesNoQueue`.

Where a queue on the way back has stood since the join, and ends just as one of its size begins on the way there, the gauge was mistaken 37 times among 144 viewers. No frame was late, and they were frozen 0.19% of the time, for 0.12%.

## A viewer that could not see the pause

One whose first Pong came just after the pause kept that low bound, which mends by only 1.2 ms a second. Now each Pong says how much the relay has raised its own bound by in all, and a viewer or a relay that
did not see the step raises its own by what that has grown. With viewers joining around pauses of 100 and 150 ms, 967 frames were late in 48 runs, by up to 115 ms, and now none is.
`TestNoFrameIsLateLongAfterJoiningARelayThatHadJustBeenPaused` shows it. It costs up to 12 bytes in each Pong of a relay that has been paused, and a relay's false alarm now makes its viewers' frames seem older too, until their next Pong but one.

That word was at first lost in three ways.
- With a quick encoder, the frames that waited seem to be from the future, so the relay had dropped its bound before its camera answered, and did not count the rise. Viewers a little further off showed frames up to 476 ms old,
  long afterwards. The rise is now kept, and told together with the new bound (`TestARelayOwnsUpToAPauseThatAFrameShowedFirst`, which also runs a cascade).
- A newcomer that saw a second pause took all of the word to be for that one. In a session's first 3 s it is now always heeded (`TestASecondPauseDoesNotHideTheRelaysWordOfTheFirst`).
  So a viewer that joined just before a pause can lose its picture for the 1.5 s in which it trusts no Pong.
- Only a viewer's Pongs carried it, and not a pull's. A relay that began to pull just after the pause, as when the camera has moved, kept the low bound, and its viewers showed frames up to 518 ms old
  for the 15 s that we watched. A pull's Pongs now carry it too (`TestARelayOwnsUpToAPauseToOneThatPullsFromIt`).

In 480 runs with one pause or two, of 60 to 300 ms, on two or three relays, with drains and restarts of the camera, no frame is late after 11.7 s, where the first pause began at 10.
Any value of the word only raises the bound, and the same Pong mends that (`TestNoWordOfAPauseLowersTheBoundOrOutlastsItsPong`).

## A camera that dials again at the pause

Found by review. The session that could have shown the relay its pause never answers again, and the next has nothing to compare with. So the relay's bound was mended without a word, and newcomers kept the low one for minutes.

Now, when a session takes over a camera on the same timeline with a bound that is over 10 ms higher, the difference counts as raised (`ingest/steered.go`). To ask for a round trip more would miss the shorter pauses.
With pauses of 100 and 150 ms, and cameras 15 and 60 ms away, 1,211 frames were late in 78 runs of 100, the oldest 515 ms old. Now none is. `TestARelayOwnsUpToAPauseThoughItsCameraDialsAgain` shows it.

**What it cost.** A longer way to the camera, as after it has moved, is taken for a pause. Viewers' bounds then rise at once to what a newcomer's would be, and the frame in hand seems older by as much.

## Before the camera has answered

Found by review. The relay's next Ping may be half a second off, and until then it told newcomers too early a time. But the camera's video shows the pause at once: it comes sooner than it ever has.
When that gain passes 30 ms between two Pongs, the relay asks again at once, and its own Pongs tell no time until it has been answered (`ingest/forewarning.go`).

With viewers who join around pauses of 60 to 380 ms, on nine pairs of paths too slow for any frame, 577 frames were shown in 35 runs of 180, the oldest 633 ms old. Now none is.
`TestARelayTellsANewcomerNoTimeOnceFramesHaveHintedAtAPause` shows it.

**What it cost.** A camera whose delay falls by 30 ms, to less than it has lately been, gives the same sign. A viewer that joins in the next round trip to the camera then waits for a later Pong.

### That froze viewers in a drain

Found by a tester of frames' ages. Every pull that replaces a nearer source has a looser bound. Viewers were told of a pause, gave up a bound that was right, and the handover's frames missed the deadline:
with relays 30 ms apart, 6 drains of 10 froze a far viewer of a third relay, for up to 762 ms.

A pause shows in the old session's video (`forewarning.go`). So no rise is counted if that has gone on since the new session opened, and within the last 400 ms, with no sign of one.
On the same real processes no drain of 10 freezes anybody. With relays 50 ms apart 3 of 10 freeze the furthest viewer, as before the pause was owned up to, where 7 froze it or the next. `TestALongerWayIsTakenForAPauseOnlyIfVideoCannotShowOtherwise` fails without it.

Those freezes had [another cause](../failover/far-drains.md#a-bound-from-the-long-way-round). A second run had 3 of 10 again, of 832 to 1,049 ms, each as the camera moved away from the viewer's relay.
In the simulator it takes an encoder of 100 ms, not 60, and 12 seeds of 20 then froze, for up to 476 ms.

**What it cost.** A pause goes unowned if the old session's video does not show it, and that session then ends before its next Pong: one under 30 ms, in that session's first 3 s, or between its last frame and the new session's first Pong.
`TestAPauseIsOwnedUpToThoughTheOldSessionEndsWithNoSignOfIt` has all three, and is expected to fail.

## What is left

Until something comes from its camera, a relay cannot know of its pause. Nor does the video show one of under 30 ms and its own jitter, or one in a session's first 3 s.
A viewer whose first Pong comes then has none to compare it with, and sees just what it would of a relay that is nearer the camera, so no viewer can mend it:
`TestTheFirstPongOfARelayThatHasJustBeenPausedDoesNotLowerTheBound` is expected to fail. That now lasts until the relay's next Ping and the viewer's have been answered.
That Pong is, byte for byte, the one of a relay that was never paused, and whose clock and camera's clock are behind by the pause. Both origins are arbitrary, so a margin that covered every pause would leave no time for any frame.
Only the relay could help, by telling a newcomer no time until the camera has answered a later Ping. That would add a round trip to the camera to every join, and was not tried.
A relay says nothing if its camera is a stock WHIP encoder, which answers no Ping.
A pause under about 20 ms and twice the Pings' jitter is still missed, and so is the phantom of one in a session's first three seconds.
Meanwhile the relay also sends frames that it takes for younger than they are; its viewers drop them. None of this has been run on a real virtual machine.
