# A delayed viewer could take one publisher's frame for another's

Found by reading, in an independent test of the core. It was never seen: it needs two random clocks within 30 s, which is one takeover in 800, and a Pong that is lost or overtaken.

**The cause.** Both ends took clocks to be mistakable only within 4 s. A delayed viewer admits frames that are up to 30 s old.

**The fix.** The grace is added, at the relay and in the viewer.

**The tests.** `TestADelayedViewerCanMistakeClocksThatAreFurtherApart` and `TestADelayedPicturesStragglersAreOlder`.

**The cost.** At such a takeover a delayed viewer can refuse the new publisher's frames for up to 4 s.
