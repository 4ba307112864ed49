# A slow viewer took the office's level for its own

This is what [the first fix](a-slow-viewer-in-an-office.md) left. Its scenario still broke on 31 of 200 fresh seeds.

**How it showed.** A viewer with 1 Mbps of its own froze for 0.2 to 0.4 s behind 2.7 Mbps of padding. More rarely it was given the middle layer.

**The cause.** It had rightly left the crowd, and only watched the ramps. When one filled the office's link, that queue made it a suspect. The reading was then treated as that of a suspect who had padded all through. So it repeated alone, and took for its share, a level that it had never sent at.

**The fix.** A level that was only watched, and is well past all that the link has carried, is not tested. The suspicion stands, so the viewer pads in the next ramp.

| which watched levels are passed over | seeds that break | elsewhere |
|---|--:|---|
| none | 31 of 200 | |
| they are only not repeated | 2 of 100 | not run |
| all | 0 of 100 | `narrow-with-no-address` breaks 2,845 times, where 800 are allowed |
| those well past what was carried | 0 of 60 | seed 190 of `latecomers-with-no-address` breaks. A viewer in its first ramp had carried little only because it was still searching |
| those, but not a newcomer's | 0 of 60 fresh ones | |

**The test.** `TestALevelThatAViewerOnlyWatchedIsNotItsShare`.

**The cost.** The survey keeps within its limits. It was not run on real processes.

**What is left.** `thin-link-inside-a-crowd` breaks on 3 of seeds 940001-940100, and two of those are among the first twenty. In those two a slow viewer has the middle layer for under 2 s at a time, as before this fix. That has [since been mended](slow-viewers-outvoted-their-office.md).
