# Two slow viewers outvoted their office

This is what [the second fix](a-level-that-was-only-watched.md) of a slow viewer in an office left. Sweeps of `thin-link-inside-a-crowd` showed it on 3 seeds of 100.

**How it showed.** A viewer with 1.1 Mbps of its own was given the middle layer two to four times, for a second or two.

**Two causes.**
- Only the members with leftovers can tell when a fair queue is full, so they are polled apart. A member that has been excluded pads at the ramp's own rate, and was counted among them. Two such outvoted the one who had leftovers. Their own links were taken for the office's, and they were back in its pool.
- A member was given the fair share for agreeing on when the link was full. One that had only watched the ramp, or padded only for the base layer, agrees without trying its own link.

**The fix.** While members pad unevenly, one that is excluded has no vote. And nobody is given a layer by the fair share until its link has once carried that rate.
The first alone mends seeds 940006 and 940046. The second mends 940016. Seeds 961001-961020, which were not worked on, all hold, in this scenario and in `slow-member`.

**The test.** `TestASlowViewerInACrowdNeverTriesItsShare`.

**The cost.** A newcomer who only watched its first ramp may wait for another. It was not run on real processes.
