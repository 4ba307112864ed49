# One early keyframe made a healthy source freeze again and again

**Found by** an independent test of the fix for [lost keyframes](../cameras/a-lost-keyframe-passed-unseen.md). With 8 ms of jitter and one keyframe out of turn, 586 of 660 pictures were shown.

**Cause.** A keyframe was taken to be due from the end of the shortest interval ever seen.

**Fix.** It is due only where the longest of the last three ends, by count or by time. That also replaces learning which of the two an encoder goes by.

**Test.** `TestAKeyframeOutOfTurnCostsUnevenTimestampsNothing`. On the real programs, 660 of 660.

**Cost.** For three intervals after a keyframe out of turn, one skipped picture in sixteen still costs the rest of its interval.
