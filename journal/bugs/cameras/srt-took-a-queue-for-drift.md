# An SRT pilot stayed dark after its uplink had recovered

**Found by** an independent test of ordinary use. After a dip of 5 s, the picture came back and was then dark for 26 s on a healthy link. With two dips, 51 to 53 of 81 healthy seconds were dark.

**Cause.** The library's tracer of drift took half of the dip's queue for drift of the sender's clock, and held every packet for that much longer until its next thousand samples were in.

**Fix.** That tracer is off, in the gateway and in the agent. [Ours](../../decisions/cameras/srt-backlogs-and-drift.md#drift) follows only the drift that no queue explains. The same run now has 0 of 82 healthy seconds dark.

**Tests.** `TestOnlyDriftThatNoQueueExplainsMovesSRTsClock`, `TestSRTsPacketsAreTimedByOurOwnFigureForDrift` and `TestNoSRTConnectionHasTheLibrarysTracerOfDrift`.

**Cost.** The correction lags true drift by about half a minute, which is 3 ms for a clock that is off by 0.01%.
