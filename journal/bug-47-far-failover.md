# A far viewer's failover takes 3 to 11 s (open)

**How it shows.** At 120 ms one way, one viewer in eight has no picture for 5 s after a cut. On real processes, with `--max-asymmetry 2`, it took 5.2 s at a round trip of 380 ms. In a later run 8 of 106 were late, the slowest 8.4 s, and a drain froze one viewer for 5.9 s.

**Cause.** The hop between relays uses up the top keyframe's margin. Only a climb checks that, and `feed/latelayer.go` waits for four late keyframes. On real processes a waning credit, below, is another cause; what is left there has not been traced.

**Not fixed yet.** A trial in which two late keyframes suffice gave 2.8 s, but still 3.2 s on two seeds of four.

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `far-failover`, expected to fail.

## A credit that wanes (partly fixed)

**How it showed.** With `--max-asymmetry 2`, viewers at 300 to 440 ms of round trip froze for 2 to 8 s, half a minute or more after a failover or a drain. [Bug 22's fix](bug-22-clocks-that-part.md) made it worse: bisection in the simulator found that commit, and without `allowForSlew` the rise was gone.

**Cause.** A viewer takes its [credit for the way back](asymmetry.md) to the new relay, which cannot renew it without a test. A layer that is short of time cannot bear the test.
So the credit waned until keyframes were late, and only four late ones brought a lower layer, and the test. It used to wane by 0.6 ms a second, and must by 1.2.

**Fix.** While a credit is not being renewed, a layer whose keyframes no longer fit is left at once (`feed/waning.go`). The test passes a layer lower, and the viewer climbs back. No frame's age is reckoned differently, and without `--max-asymmetry` nothing changes.

14 viewers at 200 to 440 ms, through eight faults and four drains in 260 s:

| | before bug 22's fix | with it | now |
|---|--:|--:|--:|
| simulated, 20 seeds: frozen | 5.7% | 6.5% | 4.6% |
| good picture | 80.9% | 78.2% | 80.9% |
| breaches of `failover` | 393 | 478 | 326 |
| changes of layer a minute | 0.66 | 0.96 | 1.04 |
| breaches of `steady` | 118 | 304 | 356 |
| real processes, each run: seconds frozen in all | 153, 167, 160 | 188, 188, 176 | 159, 136 |
| late failovers, of about 106 | 6, 7, 6 | 8, 7, 10 | 3, 3 |
| freezes near a drain | 2, 1, 2 | 6, 4, 5 | 11, 6 |

The last two runs shared a busy host, and most of their freezes near a drain came at one moment, at which one of them recorded a stall. They do not show that drains are any better. One failover took 10.7 s.

**What it cost.** More changes of layer, as the table shows.

**Test.** `TestAFarViewerStepsDownBeforeItsWaningCreditFreezesIt` fails on all four seeds without the fix. On seeds 1 to 20 of its scenario, freezes fell from 58 to 6.

**What is left (open).** Those six, of 0.7 to 4.4 s: `TestAFarViewerStepsDownInTimeOnAnySeed`. To step down sooner after one late keyframe shortened them, but made 1.7 changes a minute.
And the step down itself: `TestAFarViewerKeepsItsLayerAfterAFailover`. Both are expected to fail. A new relay could perhaps renew the credit that a viewer brings, less a frame's age on arrival. We have not tried that: a mistake there shows late frames as live.

**What the fix brought (open).** An outgrown layer is withheld only while it is being sent. On a link with 5 to 15 ms of jitter the room wobbles, so the viewer may take the layer again at once: five changes in under 3 s at worst.
`TestAWaningCreditDoesNotFlapAJitteryViewer` is expected to fail: `steady` breaks on two seeds of 20, and on none without the fix.
To withhold the layer until the credit is renewed or gone ended those breaches, but beside a download, where the test seldom passes, good picture fell from 84.7% to 81.1%.
