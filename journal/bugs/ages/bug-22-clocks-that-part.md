# Bug 22: late frames when two clocks part by over 600 ppm

Found by the search in simulation.

**How it showed.** With the camera's clock at +500 ppm and the viewer's at -500, both within what NTP may do, 311 frames were shown late in 20 seeds.

**Cause.** A bound on the camera's clock gains 600 ppm, which covers the slew of one host and not of two. It then sank under the truth for good, since only a lower bound ever replaced it.

**Fix.** A `Timekeeper` keeps a second bound that gains 1,200 ppm, and never lets the first lie over 3 ms under it (`control/slew.go`). A relay answers Pings with the same allowance,
for a camera that has long been silent. No frame is late in those 20 seeds. A bound that is renewed within five seconds is just what it was.

**What it cost.** Behind a queue on the way back, frames seem older by 0.6 ms more each second. In that scenario, whose queue keeps filling, the frozen share rose from 8.7% to 9.8%: the late frames are now dropped.
A far viewer's credit also wanes twice as fast after a failover, [which costs it a layer sooner and more often](far-credit-renewed.md).

**Tests.** `TestNoFrameIsLateWhenTwoClocksAreSlewedApart`, `TestTheBoundKeepsUpWithClocksThatAreSlewedApart`.

**What is left.** Those 3 ms, at each hop whose clocks part that fast. The gate's own 4 ms and the time that each Ping takes come off them.
