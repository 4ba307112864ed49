# Three losses switched the check for missing pictures off

**Found by** an independent test of the fix for [lost keyframes](a-lost-keyframe-passed-unseen.md). A sender stamped by count, so losses left no gap. After one in each of three intervals, later ones passed: 95 of 790 frames were garbled.

**Cause.** Three skipped numbers made a habit, which nothing ever ended.

**Fix.** A habit is a pattern: a skip at each of the last three pictures, or at this very place in three of the last four intervals. Only a skip that fits it is forgiven.

**Tests.** `TestLossesThatLeaveNoGapAreStillFoundAfterASpellOfThem` and `TestACameraThatSkipsANumberAtOnePlaceInEachIntervalIsBelievedOnlyThere`.

**Cost.** A camera that skips numbers at random, and leaves no gap, is taken to have lost pictures.
