# A camera that never had a picture was listed after a restart

**Found by** an independent test of the core. For 5 s after all relays had restarted, complete lists had four agents whose sources had never sent anything.

**Cause.** [A parked camera](a-parked-camera-was-listed-after-a-restart.md) is known by its Ladder. One that has had no picture has no clock, and so sends none.

**Fix.** Its Pong says that it has no clock, and that counts as idle too. To take the mere lack of a Ladder for that would deny a live camera whose first was lost.

**Test.** `TestACameraThatMovesIsExpectedOnlyIfItHasAClock`.

**Cost.** None.
