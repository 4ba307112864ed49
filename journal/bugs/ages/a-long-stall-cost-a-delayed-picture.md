# A stall of over 4 s cost a delayed picture the start of its backlog

Found by an independent test of the clients, with a delay of 10 s.

**The cause,** besides one in the agent. A publisher offered a stalled source's layers for 4 s at most, whatever the grace. The viewer's feed then stopped, and waited for a keyframe.

**The fix.** They are offered for the whole grace. The tester's viewer now lacks no frame, where it lacked 34 with only the agent mended. No scenario has a grace of over 3 s, so none changes.

**The test.** `TestAStalledSourcesLayersAreOfferedForAsLongAsTheGrace`.

**The cost.** While it has delayed viewers, a source that has died is offered for as long as their delay.
