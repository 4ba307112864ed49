# Pinned seeds pass by luck (open)

**How it shows.** About a dozen pinned tests hold on only some draws, so a change that redraws all luck passes them all about once in fifty. `only-tcp-faults.yaml` holds on 17 seeds of 40, and the 24 fault schedules on 3 draws of 12. Eight regression scenarios, such as `ten-frames-a-second` and `stalled-keyframe`, failed on 1 to 3 draws of 10. These counts are from before the fixes for bugs 51 to 53.

**Cause.** They sit on real and rare bugs: freezes over lossy TCP and at a new address, slow climbs near an edge, and a forbidden layer behind a policer.

**Not fixed yet.** It goes as those do. Meanwhile a fix is best made to act only where its bug is, which leaves other runs byte for byte the same.

**Test.** `TestFaultsOverTCPKeepThePromisesOnAnySeed`, expected to fail.
