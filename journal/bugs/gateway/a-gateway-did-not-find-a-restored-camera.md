# A gateway did not find a restored camera

**Found by:** an independent test of backup and restore.

**How it showed.** A backup that was merged into a running gateway was never uploaded, unless its camera had called.

**Cause.** The directory's cameras, and the notes of their keys, were read only at the start.

**Fix.** Both are read each minute.

**Tests.** `TestARunningFleetTakesUpACameraThatIsRestored`.

**Cost.** None.
