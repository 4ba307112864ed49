# A Control after a rest passed for late

**Found by** an independent test of [shared work beside the loops](../../decisions/speed/shared-work-beside-the-loops.md), by reading. One of its 16 cuts was noticed after 251 ms, where the build before took at most 190.

**Cause.** A Control that comes 20 ms late shows that the relay sent no Pings meanwhile, so the wait for its peers' answers begins again. Lateness was counted from the loop's last turn, which on an idle first loop can be 30 ms before another loop asks for the Control. Each such request put off the finding of a cut.

**Fix.** It is counted from the first turn in which the loop ran with a Control wanted.

**Test.** `TestAControlIsLateOnlyIfItsLoopHasRunMeanwhile`, which failed before. The cuts were not timed again on real processes.
