# Bug 64: a test that went by an unrelated fault's grace

Found by the audit of tests, and met when the fixes of failovers changed the luck of `TestThePromisesHoldUnderRandomFaults`.

**How it showed.** In the 22nd schedule a viewer's address changes twice in 189 ms. Before those fixes it froze for 449 ms, and the test passed. After them it freezes for 450 ms, at the same instant, and the test failed.

**The cause.** The test allows that freeze under `failover` and `base_flows`, and not under `right_layer`. But a fault 6 s earlier used to move the viewer to another relay, and `right_layer` does not judge the 10 s after such a fault.
It now stays. So the old test never saw this freeze's length, and passed one of 2.6 s too.

**The test was replaced.** That one freeze of that one viewer is left out of `right_layer`, and must be under 500 ms whether it has grace or not. All else is as it was.
Somebody who did not write it tried 24 worse systems. It catches all that the old test caught, and freezes of 0.54 to 2.6 s that the old one passed. They closed one hole in it: a freeze of over 2 s is worded otherwise.

**The freeze is still open,** and is [what is left at a new address](../../decisions/layers/new-address.md). The second change alone costs four trips of 38.5 ms before anything can arrive. That does not show that there is no cure.

**Its own test.** `TestTwoChangesOfAddressInARowFreezeNobody` is expected to fail. It has one viewer and no fault. One change leaves a gap of 180 ms on 19 seeds of 20; two, 189 ms apart, leave over 200 ms on 18, and up to 316.

**Why this one is longer.** Its relay also reads reports 133 ms late, and hears of the second change some 245 ms after it. By then the keyframe that the first change called for has gone to an address that is no more.

**Tried, and left out.** Asking for a keyframe at once at a second change, lifting the ration for a viewer with no picture, and both. The 450 ms stayed, and of the 20 seeds one gained 7 ms.
So the time goes in hearing of the change, proving it and carrying a keyframe, and not in waiting for one.
