# A relay that had its CPU back refused every viewer for 25 s

Found by an independent test of [the fix for a starved relay](a-starved-relay-shed-nobody.md).

**How it showed.** Once other work had left its core, a relay that was 3% busy answered each offer with 503. Those whom it had dropped were dark for 28 s, and a failover to it took 15 s.

**The cause.** It admitted nobody while any viewer was held to the base layer, and gave layers back at one slow rate however idle it was.

**The fix.** A loop that has kept up for half a second, at under 30% of its time, admits viewers who insist, and restores five times as fast. One that is only at ease still refuses, which is what ended the collapse.

**The test.** `TestALoopThatHasItsCoreBackAdmitsAtOnce`.
`TestASaturatedLoopLowersLayersThenHandsViewersOn` required the refusal at 15% of the loop, which is this bug. It now requires it at about half.
