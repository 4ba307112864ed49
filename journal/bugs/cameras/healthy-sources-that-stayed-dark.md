# Four healthy sources stayed dark

**Found by** an independent test of the connectors. They were an SRT pilot after 28 s of a slow way back, a source with B-frames whose timestamps went back by 600 ms, an encoder that followed one with a lookahead, and FLV on standard input whose decoder hung.

**Cause.** SRT's library took half of the queue for drift and handed packets on early, which lowered the baseline for good. The step back was counted as 18 pictures of reordering. Any new SPS with no jump was taken for the same encoder's. Standard input had no watchdog.

**Fix.** As much of the library's correction as arrivals do not bear out counts as a change of latency. Turning its tracer off would have left true drift unmeasured. Pictures that are held are forgotten when decoding timestamps go back. An SPS with another profile, numbering or count of references is another encoder's. A decoder that leaves standard input unread for 10 s ends the agent with an error, since another would lack the stream's header.

**Tests.** `TestOnlyTrueDriftMovesSRTsClockUncounted`, `TestASmallStepBackIsNotTakenForBFrames`, `TestAnotherEncoderIsNotChargedTheLastOnesLookahead` and `TestADecoderOfStandardInputHasHungOnlyIfItLeavesThatUnread`.

**Cost, and what is left.** Each SRT connection's figures are read 21 times a second for its whole life.
