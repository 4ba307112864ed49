# One stopped loop froze every viewer of its relay

**Found by** an independent test of the collapse at 159 relays.

**How it showed.** A loop that stood still for 0.5 s in a camera's review froze 377 of its relay's 387 viewers, of whom 66 were its own.

**Cause.** Any shared work held all loops. And once two loops had stopped while they read the port, all the others slept on one lock.

**Fix.** [Shared work runs beside the loops](../../decisions/speed/shared-work-beside-the-loops.md), and each loop can have a reader of the port.

**Tests.** `TestALoopThatStopsInSharedWorkFreezesOnlyItsOwnViewers`, `TestReviewsBeatsAndHealthHoldNoOtherLoop`, `TestWorkThatNeedsAStoppedLoopHoldsUpNoOther` and `TestTwoLoopsThatAreStuckReadingThePortHoldUpNoThird`.
These were changed to fit, with the same assertions: `TestARelayThatNeverCatchesUpStillBeats` and the test of a long queue in `robbed_test.go` give `later` a scope, and the transport's test machine implements `HoldAll`.
In the simulator, a loop now starts only when it is first given a session, as a real one does.

**Cost.** An offer for a loop other than the first takes a Control on each of the two. Each session is in one more map.
