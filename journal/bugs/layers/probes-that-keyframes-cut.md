# A keyframe every 1.1 s cut every probe

Found by a developer, with the generated bad spells.

**How it showed.** On a link of 412 kbps a viewer stayed on the base layer for good, after a spell at 239 (case 10319 of [the bad spells](../../decisions/lab/recovery.md)).

**The cause.** On a tight link no probe begins within a second of the next keyframe. With that period the only moment left was while the last one was being sent, and a keyframe ends a slow cluster. None ever left.

**The fix.** After three clusters in a row of which nothing left, a probe waits for the keyframe to be sent, and keeps only 320 ms and a report's lag clear of the next.

**The cost.** None that we measured.

**The test.** `TestProbesThatKeyframesKeepCuttingFindAnotherMoment`: somebody is stuck on 8 of 10 seeds without the fix, and on none with it.
