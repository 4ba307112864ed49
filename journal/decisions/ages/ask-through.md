# Ask through: no pause of a relay understates an age

**The problem.** A virtual machine that is paused can lose that time from its clocks. Its relay then told viewers too early a time for the camera's clock,
and they kept the lowest bound that they had heard. [Four guesses](../../bugs/ages/bug-42-a-relays-clock-stands-still.md) had been piled on that: a bracket on the far end's stamps, a watch on the video,
a word of the pause in Pongs, and a rule for when a new session's bound was a pause. Two expected failures showed what was left.

**How we knew that it was more.** The old tests counted only frames that were shown late. `TestNoPauseOfARelayUnderstatesAnAge` compares every frame's stated age with the truth.
It pauses any set of relays, up to three times, for 8 to 700 ms, among joins, kills, drains and redials, on paths so short that a bound has no slack.
130 runs of 660 understated an age, by up to 640 ms. Now none does, nor any of 2,200 on other seeds.

## The argument

A clock that may stand still counts too little, and never too much. So it can safely carry a reading *backward*, and never forward.

1. A Ping comes at `a`, by the relay's clock. The relay asks upstream at `s`, later than `a`, and is told `R`. When the Ping left, the camera's clock read at most `R - (s - a)`.
   The wait at the relay therefore costs the bound nothing, and the Pings that it sends anyway, twice a second, settle everybody's.
2. That is a statement about the *viewer's* clock: when it read `sent`, the camera's read at most so much. The relay carries it to each later Ping by the difference of their stamps, and answers at once.
3. A relay that pulls takes that step back off (`since`), so what it passes on rests on no relay's clock. Two loops of one process, or two machines on one host, are paused together.
4. The answer is the higher of that and the relay's own estimate. The estimate covers a viewer whose own clock stood still.

Only a session's first Ping waits. Its question goes to the camera beside the request for a keyframe, and is back before the keyframe has been made.

A stock encoder answers no question: its clock is its relay's, and step 1 fails if that stood still between a frame and a reading. So such a reading says the first timestamp that it may date (`from`),
and an earlier frame keeps the earlier bound. With only that rule taken out, 66 of the 240 runs with a stock encoder fail, by up to 683 ms.

## Options

| | Outcome |
|---|---|
| Hold every Pong until the camera has answered | Not built. Pongs also renew leases and show that a relay is alive, so a far or silent camera would have looked like a sick relay |
| Put the proved reading in a message of its own | Not built. Viewers that are deployed would have lost the guesses and gained nothing. As built, they read `clock` as before, and it is true |
| For every camera, date only frames that were stamped after the reading | Not built. A source's frames are stamped before its delay, so a join would lose its first keyframe. The camera's own clock needs no such care |
| Send a newcomer no keyframe that will be too old once the reading has come | Built and dropped. With a far camera that takes no requests, the median hop went from 755 to 840 ms. The worst joins were 28 ms slower in one scenario and 38 ms quicker in another |
| **Answer at once, from a proof that is carried on the asker's clock** | Chosen |

## What it costs

In the simulator, before and after, in ms. Each figure is the mean over seeds (20, or 6 for the first two rows) of a run's median or worst.

| | median | worst |
|---|--:|--:|
| Join, at a round trip of 40, 100, 200 ms | 359, 729, 1,327: unchanged | 463 to 468, 799 to 804, 1,383 to 1,387 |
| Hop, at the same | 365 to 365, 725 to 726, 1,683 to 1,689 | 620 to 625, 930 to 941, 1,972 to 1,973 |
| Hop to a camera 100 ms away | 465 to 466 | 551 to 621 |
| Join it, beside others who do | 624 to 638 | 861 to 958 |
| Hop to it, if it makes a keyframe each second and takes no requests | 727 to 755 | 1,250 to 1,303 |
| Hop to a camera that loses 5% each way | 401 to 401 | 873 to 867 |
| Hop to one with 20 ms of jitter each way | 436 to 436 | 618 to 629 |
| Failover, camera 20 and 100 ms away | 535 to 531, 723 to 719 | 685 to 683, 817 to 817 |
| Join a stock encoder that takes requests (600 joins, half by a pull; the 99th percentile for the worst) | 770 to 768 | 1,352 to 1,371 |
| Join one that makes a keyframe every 2 s | 1,503 to 1,509 | 2,646 to 2,662 |

The last two rows were measured together with other changes. A join pays only when somebody else's keyframe comes sooner than a round trip to the camera. Nothing that rests on order can avoid that. A viewer that fails over has its bound already.

A Pong grows by up to 16 bytes, or 20 for a stock encoder. A join draws two more Pongs, and Pings to the camera that are at least 50 ms apart, however many join.

The survey, with this change alone. The share of cases in which a promise broke, and the difference's 95% interval:

| | cases | before | after | difference |
|---|--:|--:|--:|--:|
| links, seeds 101-112 | 228 | 14.9% | 16.7% | +1.8 ±1.7 |
| links, seeds 201-230 | 570 | 14.7% | 15.3% | +0.5 ±1.5 |
| links/thin, seeds 1-150 | 150 | 10.7% | 10.7% | 0.0 ±4.6 |
| crowds | 144 | 2.8% | 6.2% | +3.5 ±4.0 |
| crowds with no address, steps or a floor, seeds 201-230 (their rate fell by 7 ±6 kbps, of 1,119) | 90 | 8.9% | 6.7% | -2.2 ±7.0 |
| faults | 168 | 6.5% | 7.1% | +0.6 ±3.0 |
| cameras | 156 | 6.4% | 5.1% | -1.3 ±1.7 |

The watch on the video also hurried the relay's *own* estimate. After a pause that is too short to put a frame in the future, that is now low until the next Ping, half a second at most.
The relay may send late frames meanwhile, and our viewers drop them.

## What went wrong on the way

- **The bracket's false alarms stopped joins.** On a jittery link to the camera it sometimes sees a step, and distrusts Pongs for 1.5 s. That had been free, since the old bound stood.
  Now a newcomer had no reading, and 3 of 20 runs had a hop of over 2 s. A reading is now taken whatever the bracket thinks. Its half for the far end is kept only where the far end is the camera.
- **A pull's Pings were not marked urgent**, by a slip. A viewer of a pulled camera waited for the periodic Pings of both hops, lost its keyframe, and joined up to 1.3 s later.
  None of the scenarios above pulls. The survey showed it: 17.3% of the faults' cases broke a promise, against 6.5%. `TestAJoinsKeyframeDoesNotWaitForTheCamerasClock` now fails on it.
  That test passed with the slip at first, because viewers that are given every relay all pick the same one.
- **A stock encoder's frame could be stamped later than it arrived, with no pause to blame.** Stamps are smoothed, and were held back only from the present. Frames that had waited at the relay,
  after a gap, were up to 81 ms too young. They are now held back from their arrival.

## What is left

A pause of the viewer's or the camera's own machine, and one of a stock encoder's relay before it has stamped a frame, are [limits](../../../docs/limits.md).
The last includes a stream's first 200 ms, which wait while its pace is tested: to cover those would cost every reconnection its first keyframe.
A viewer from before this change ignores `from`, and relies on its own bracket for a stock encoder. None of this has been run on a real virtual machine.
