# Pinned seeds pass by luck (open)

Found by the audit of tests and documents.

**How it shows.** About a dozen pinned tests hold on only some draws, so a change that redraws all luck passes them all about once in fifty. `only-tcp-faults.yaml` holds on 17 seeds of 40, and the 24 fault schedules on 3 draws of 12. Eight regression scenarios, such as `ten-frames-a-second` and `stalled-keyframe`, failed on 1 to 3 draws of 10. These counts are from before the fixes for bugs 51 to 53.

**Cause.** They sit on real and rare bugs: freezes over lossy TCP and at a new address, slow climbs near an edge, and a forbidden layer behind a policer.

**Not fixed yet.** It goes as those do. Meanwhile a fix is best made to act only where its bug is, which leaves other runs byte for byte the same.

**`only-tcp-faults.yaml`.** Every breach on seeds 1 to 42 is by a viewer on its lossy link. [Four causes were mended](../../decisions/tcp/tcp-window.md#dips), which halved the stretches that fail there.
With those, and with every reset now waited out, it holds on 24 seeds of 42, for 19 before. It still passes by luck: what is left is a keyframe that is too large for Reno's window at its smallest.

**Test.** `TestFaultsOverTCPKeepThePromisesOnAnySeed`, expected to fail.
