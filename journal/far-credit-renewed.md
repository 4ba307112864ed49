# A far viewer's credit waned after a failover

**How it showed.** With `--max-asymmetry 2`, viewers at 300 to 440 ms of round trip froze, dropped a layer or flapped, half a minute or more after a failover or a drain.
[Bug 22's fix](bug-22-clocks-that-part.md) made it worse, and stepping down early only traded freezes for changes of layer. Some stayed a layer low with no fault at all.

**Causes.**
- A viewer takes its [credit for the way back](asymmetry.md) to the new relay, which could renew it only by a test. A layer that is short of time cannot bear one, and beside a download none passes.
  So the credit waned as fast as two clocks *may* part, 1.2 ms a second, though the Pings showed that they did not.
- A viewer that took the middle layer before its first test had passed was never tested, for the same reason, and never had time for the top one. That was old: the fall from 96.4% to 93.7% was four such viewers of 60, for two.

**Fixes.**
- The relay renews what the viewer holds (`wayback/legacy.go`). The viewer's bound is true whoever proved it, so a Pong that it has heard was too high by at least the credit that it then reports.
  So is each later Pong, less what the path has shortened by. That is read both from the Pongs' own bounds and from the round trip, and comes off for good. So does all drift that is seen, so under NTP's slew nothing is renewed.
  It never lowers the viewer's bound, and is never more than the operator's word allows.
- A layer that the credit has outgrown is left with no allowance for overrun, and is withheld for 20 s or until a test passes (`feed/waning.go`). A credit that wanes as quartz drifts stays at the edge for minutes.
- A viewer with no credit, whose link has room for more, is tested between keyframes. If even that is too much it goes a layer lower for the test, once (`feed/untested.go`).

Simulated, 20 seeds each. No frame was late in any run.

| | before bug 22's fix | with it | now |
|---|--:|--:|--:|
| 14 viewers through eight faults and four drains: frozen | 5.7% | 4.6% | 4.4% |
| good picture | 80.9% | 80.9% | 82.7% |
| changes of layer a minute | 0.66 | 1.04 | 0.53 |
| breaches of `steady` | 118 | 356 | 22 |
| breaches of `failover` | 393 | 326 | 303 |
| beside a download, through a drain: good picture | 91.8% | 84.7% | 92.5% |
| clean far links, no fault: good picture | 96.4% | 93.7% | 96.3% |
| far WebSockets that lose packets, no fault: good picture | 38.3% | 33.3% | 35.5% |

The first scenario was run once on real processes, without the step down for a first test. No frame of 100,541 was late. One handover of 31 froze, for 6 and 11 before, and 2 failovers of 104 were late.
Viewers at 440 ms still froze now and then, and nine froze together when the host stalled for 64 ms.

**What it cost.** Each failover takes 3 ms of the credit. A Ping's `wayBack` is now relied on, so a client must not overstate it; one that does harms only itself.

**Tests.** `TestAFarViewerKeepsItsLayerAfterAFailover`, `TestAFarViewerStepsDownInTimeOnAnySeed`, `TestAWaningCreditDoesNotFlapAJitteryViewer`, `TestAFarViewerThatClimbsBeforeItsTestIsStillTested`,
`TestAFarViewerWhoseClockDriftsStepsDownInTime`, `TestALayerThatASlowlyWaningCreditHasOutgrownIsNotTakenAgainAtOnce` and `TestACreditThatAViewerBringsDoesNotWane`.
`TestACreditThatAViewerBringsIsNotRenewedBeyondItsGrounds` and `TestNoFrameIsLateOnACreditThatAnotherRelayProved` attack it with slewed clocks, queues and new routes.

**What is left.** Let the way back shorten by 1 ms a second, the way there lengthen by as much, and the clocks part at just that rate. Every stamp is then that of a steady path between good clocks,
which needs the opposite answer. It takes a path that has left the stated asymmetry, or a queue that grows in step. A credit that a test has proved has always been open to it, and now one that is renewed is too.
`TestAPathThatTiltsJustAsFastAsTheClocksPartIsNotCredited` is expected to fail.
