# A held seat was given up outside Control

**Found by** a review of what video touches, for [shared work beside the loops](../../decisions/speed/shared-work-beside-the-loops.md). It was not seen on real processes.

**How it would show.** Where a region's loss would crowd another, a relay holds a seat for a viewer that insists, for half a second. On a relay with several loops, the count of seats or a token's list of viewers could then go wrong.

**Cause.** The viewer's timer gave the seat up while other loops ran. That writes state which all loops share.

**Fix.** The timer waits for Control, as the viewer's other timers do. The seat is free up to a few milliseconds later.

**Test.** `TestAHeldSeatIsGivenUpOnlyInControl`.
