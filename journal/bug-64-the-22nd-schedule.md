# Bug 64: a test that went by an unrelated fault's grace

Found by the audit of tests, and met when the fixes of failovers changed the luck of `TestThePromisesHoldUnderRandomFaults`.

**How it showed.** In the 22nd schedule a viewer's address changes twice in 189 ms. Before those fixes it froze for 449 ms, and the test passed. After them it freezes for 450 ms, at the same instant, and the test failed.

**The cause.** The test allows that freeze under `failover` and `base_flows`, and not under `right_layer`. But the viewer used to change relay 5 s earlier, and `right_layer` does not judge the 10 s after that.
It now stays. So the old test never saw this freeze's length, and passed one of 2.6 s too.

**The test was replaced.** That one freeze of that one viewer is left out of `right_layer`, and must be under 500 ms whether it has grace or not. All else is as it was.

**The freeze is still open,** under [`far-new-address`](new-address.md). The second change alone costs four trips of 38.5 ms before anything can arrive, which leaves about 20 ms of the 200 for noticing it and for a keyframe that takes 75. No cure was found.
