# Late frames after a stock encoder's clock was carried on

Found by a tester of the core.

**How it showed.** A drain moved a stock encoder between two relays 80 ms apart. Its viewer then understated every age by 54 ms, and was handed frames of 413 ms.
On one relay, a Go publisher came back after a stock encoder had been restarted eleven times: ages were 107 ms too low, and frames of up to 490 ms passed for fresh.

**Cause.** [Bug 20's fix](bug-20-a-camera-that-comes-back.md) still let a stock encoder's timeline begin 10 ms behind the camera's last, if that had only just stopped.
So two timelines were near each other, and a viewer kept its bound on the one for the other. A relay that pulls holds a looser bound than the viewer may.

**Fix.** Every timeline starts anywhere. Neither first case now has a late frame, or an age that is too low.

**Cost.** A steered viewer learns the clock afresh whenever a stock encoder connects again, as it does for our own publisher. In the first case the gap at the drain was then 0.9 s. Plain players' timestamps still run on.

**Test.** `TestASecondPublisherHasATimelineThatNoViewerTakesForTheLast`, in place of one that asked for the timestamps to be carried on.
