# The checker gave two false verdicts

Found by the audit of tests and documents and the search in simulation.

**A late failover that was none.** In `only-tcp-faults.yaml`, seed 14, the picture was back 1.1 s after a cut and lasted 1.75 s. Then losses froze it, and that was blamed on the cut again, since the old relay still had the camera.
Such a relapse now makes no failover late, if a lost packet or cross traffic explains it. `base_flows` judges its length, and the target and `safe_restart` are owed as before.
A simpler rule, that a failover which has lasted opens no second one, lost those two checks.

**A restart that was none.** At 5 frames a second, frames are 200 ms apart, so a drain's seamless handover passed for a restart. It is now also seamless if it goes on with the very next frame of the same layer, and is no freeze.

**Tests.** `TestAFreezeAfterALastingRecovery`, `TestALossAfterALastingRecoveryIsNoLateFailover`, and `regressions/slow-camera-drain.yaml`.

**An independent check** found the first form of the rule too wide. Under cross traffic any early freeze passed for the failover, and the real one, 4 s after the cut, for a relapse.
A relapse now needs a path that already goes round the cut, the same session after it, and a lasting picture within 2 s. `TestALateFailoverDoesNotPassForARelapse` has five
records that the wider rule passed.

A second check found that a fault during a relapse excused all of it. Its time before that fault now stays with `base_flows`: see "and so does its time before a second fault" in `TestAFreezeAfterALastingRecovery`.
