# A far viewer's credit wanes after a failover (open), and renewing it showed late frames

Found by developers, while they tested other fixes.

**How it shows.** With `--max-asymmetry 2`, viewers at 300 to 440 ms of round trip drop a layer, flap or freeze, half a minute or more after a failover or a drain.
[Bug 22's fix](bug-22-clocks-that-part.md) made it worse. Some also stayed a layer low with no fault at all.

**Causes.**
- A viewer takes its [credit for the way back](../../decisions/ages/asymmetry.md) to the new relay, which can prove it again only by a test. A layer that is short of time cannot bear one, and beside a download none passes.
  So the credit wanes as fast as two clocks *may* part, 1.2 ms a second.
- A viewer that took the middle layer before its first test had passed was never tested, for the same reason, and never had time for the top one.

**Fixed.**
- A viewer with no credit, whose link has room for more, is tested between keyframes. If even that is too much it goes a layer lower for the test, once (`feed/untested.go`).
- A layer that the credit has outgrown is withheld for 20 s or until a test passes, so it is not taken again at once (`feed/waning.go`).

`TestAFarViewerThatClimbsBeforeItsTestIsStillTested`, `TestAWaningCreditDoesNotFlapAJitteryViewer` and `TestALayerThatASlowlyWaningCreditHasOutgrownIsNotTakenAgainAtOnce` show these.

## Renewing the credit: tried, and undone

The Pings seldom show any drift, so for a while the new relay renewed what the viewer held, less any drift and any shortening of the path that it saw. But each of those hides the other.
That was thought to take a path that had left the stated asymmetry. It does not. The most that an age was understated by, with a credit of 100 ms and a viewer's clock that loses 100 to 1,000 ppm:

| | renewed | left to wane |
|---|--:|--:|
| Jitter on the way back hides the drift, and a download then hides a sudden shorter route | 44 ms | 2 ms |
| A queue has stood since the failover, and the relay's own way to the camera slowly shortens | 88 ms | 2 ms |
| Delay creeps from the way back to the way there | 88 ms | 2 ms |

The first needs no coincidence of rates, and was 15 ms even at 100 ppm. In `shortening-route.yaml`, whose paths are all within the asymmetry, 172 frames were late on 15 seeds of 20; without the renewal, 3 on two, for the reason below.
No relay can tell the last two from a steady path between good clocks, so any renewal beyond the 1.2 ms a second can be wrong by all that it adds. A late frame is worse than a lost layer, so it is undone.
`TestNoFrameIsLateOnARouteThatShortensAsTheClocksPart` fails with it.

**What undoing it cost.** Simulated, 10 seeds each:

| | before any of this | renewed | now |
|---|--:|--:|--:|
| 14 viewers through eight faults and four drains: frozen | 4.6% | 4.5% | 4.5% |
| good picture | 80.9% | 82.7% | 81.0% |
| changes of layer a minute | 1.05 | 0.56 | 1.17 |
| breaches of `steady` | 176 | 13 | 231 |
| beside a download, through a drain: good picture | 85.2% | 90.9% | 84.5% |

To test a waning credit between keyframes kept no layer either, and made the longest spell on a lower one 34 s, for 9.

## A tested credit behind a download (fixed)

While a queue stands toward the viewer, the least delay that way is only a memory. It creeps up, and the clocks part, and both hid as much of a shorter way back for as long as the proof lasted.
The credit now loses 1.9 ms for each second since a packet last had that delay, beyond the first 3 ms. On `shortening-route.yaml` and a variant with smaller steps, 32 seeds each, 22 frames were late, and now none is.
Beside a download and through a drain the picture is good 84.0% of the time, for 84.5%. `TestARouteThatShortensALittleBehindAQueueLosesAsMuchCredit` shows it.

At first that took clocks that part for a queue. The least delay creeps by only 667 ppm, so beyond that no packet had it, and the credit waned to nothing while its proof stood in the way of a new test.
Far viewers whose clocks gain 700 ppm were frozen 41% of the time, for 5%, and on jittery links 12%, for 1%. A packet now also counts if drift since the last one explains its delay, and those figures are 6% and 0.5% (16 seeds).
`shortening-route.yaml` still has no late frame on 32 seeds. `TestACreditOutlastsClocksThatPartFasterThanTheLeastDelayCreeps` shows it.
That widened the slow queue's flaw, below, whose stamps are the same. Where delay moves from the way back to the way there at 0.8 to 1 ms a second, a minute now leaves the credit 35 to 43 ms too high, for under 1 ms.
At 1.5 ms a second it is up to 14 ms, and at 3 under 1.

## Testing again when the least delay has crept: tried, and left out

This was for the slow queue, below. All that the least delay had risen by since the proof came off the credit. Once that was 10 ms the path was tested again, a layer lower if need be, as after a failover.
The marked test then passes. But every clock that gains looks the same, and a far viewer has no time to spare. So we also tried testing between keyframes, which was no better, and forgiving the drift that two passed tests had shown.
Healthy viewers at 300 to 380 ms, for 400 s with no fault, on 16 seeds, without the retest and with the best of them:

| The viewer's clock gains | good picture | frozen | changes of layer a minute |
|---|--:|--:|--:|
| 100 ppm | 99.6%, 99.4% | 0.35%, 0.36% | 0.15, 0.24 |
| 100 ppm, on a jittery link | 98.0%, 95.7% | 0.24%, 0.32% | 0.21, 0.37 |
| 500 ppm | 99.7%, 94.4% | 0.28%, 0.64% | 0.16, 0.29 |
| 500 ppm, on a jittery link | 93.4%, 81.6% | 1.2%, 2.0% | 0.20, 0.34 |

On the second row `steady` broke five times, for none. Nor would it close the hole. If the viewer's clock loses as fast as the queue grows and the way back shortens, no stamp moves at all, just as on a steady path between good clocks.
Only a credit that always wanes, with every far viewer tested several times a minute, would be safe from that.

We tried that too: the credit lost 1.25 ms a second from its proof, and the proof lapsed after 20 s. The marked test passes. But in `far-and-late.yaml`, with `ocean` and `antipodes` on seeds 1 to 6 and no fault,
`steady` broke 685 times and `right_layer` 84, for none. `antipodes` changed layer 4.4 times a minute, for 0.3, and was frozen 3.0% of the time, for 1.8%. That is the lot of the viewers for whom the setting exists, so it is left out.
Without the setting nothing is credited, and no age is understated this way.

## What is left

- `TestAFarViewerKeepsItsLayerAfterAFailover` and `TestAFarViewerStepsDownInTimeOnAnySeed` are expected to fail. The layer is back after 2 to 9 s, and four seeds in a hundred have a freeze.
- A far viewer whose clock gains 1,000 ppm for minutes is frozen about two fifths of the time, as it was before any of this. The gauge follows only 333 ppm, takes the rest for a queue, and finds the round trip
  shorter by as much, so each new proof earns less. That is only part of the cause: a gauge that followed 1,250 ppm halved the time frozen, and won back no layer.
  `TestAFarViewerKeepsItsPictureWhileItsClockIsSlewed` is expected to fail.
- **A credit that a test has proved has always had a like flaw.** The least delay toward the viewer may creep up by 0.67 ms a second, to follow drift. A queue that grows no faster passes for that,
  and hides a way back that shortens as slowly, even between good clocks. The error can reach the whole credit: 87 ms of 100 where the path also left the asymmetry, and 24 ms in
  `TestAQueueThatGrowsAsSlowlyAsTheWayBackShortensIsNotCredited`, where it does not. That test is expected to fail.
  The stamps are those of clocks that drift, but a new test would find the queue. [Repeating it](#testing-again-when-the-least-delay-has-crept-tried-and-left-out) cost healthy viewers their layer.
