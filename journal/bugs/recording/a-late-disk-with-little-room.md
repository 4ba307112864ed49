# A disk that was mounted late, with little room, hid the flight beneath it

Found by an independent test of the operator's tools.

**How it showed.** The disk had a tenth free, as `--store` leaves it. Of four pieces beneath its mount point one was moved, and three stayed hidden even when there was room again.

**The cause.** The move gave up at its first error, and took a tenth free for no room.

**The fix.** It goes on down to half of that, and tries again until the agent stops.

**The test.** `TestADiskThatIsMountedLateGetsWhatItHidesOnceItHasRoom`.

**The cost.** None known.
