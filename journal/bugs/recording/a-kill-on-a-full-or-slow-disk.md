# A kill on a full or slow disk cost many seconds

**Found by:** an independent test of recording.

**How it showed.** A kill cost all 12 s since the disk had filled, and 5 s where a sync took 1 s.

**Cause.** Video waited in memory, and a piece's end synced five things in turn.

**Fix.** A reserve file is given up as the disk fills. All of a flush is written first, and synced side by side; a piece waits as `closing-*` until its end is synced.

**Tests.** `TestADiskThatAnotherProgramFillsIsStillWritten`, `TestAKillOnASlowDiskCostsUnderASecondAndOneSync`.

**Cost.** Up to 256 MiB of disk. Giving the final name before the sync was rejected: a loss of power would then spoil the whole piece.
