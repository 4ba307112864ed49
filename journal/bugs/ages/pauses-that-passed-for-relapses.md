# Pauses that passed for relapses

**How it showed.** A relay was paused with its clocks, 9 s apart, for 0.3, 0.3, 0.3, 0.5, 0.5 and 1 s. A healthy stock encoder was dark for 1.8, 2.3, 2.1, 4.0, 4.0 and 4.5 s.

Found by a tester of frames' ages, who stopped a real process and set its clocks back. It was no real virtual machine.

**The cause.** What waited comes in a rush, and [each rush within a minute doubled the proof](../../decisions/cameras/source-age.md), up to 3.2 s. That is meant for a gentle rush, which looks level for a moment.

**The fix** (`backlog/pace.go`). A WHIP encoder that has kept pace for longer than the longest proof, and then gains over 100 ms within one window, starts from the shortest again.
The gaps are now 1.8, 1.9, 1.9, 2.1, 2.2 and 2.8 s for our viewer, and little more than the pause for a plain player. `TestEachPauseOfOurOwnClockCostsNoMoreThanTheFirst` fails without it.

**The cost.** An encoder with a backlog from before its first frame, which it sends in leaps over 3.2 s apart, is shown again sooner after each. Pauses that are closer than that still double the proof: with 3 s between them, the fifth and all later ones leave no picture. `TestPausesOfOurOwnClockThatAreCloseTogetherCostNoMoreThanTheFirst` is expected to fail.
