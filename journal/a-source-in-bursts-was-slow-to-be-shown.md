# A source that sends in bursts is dark for its first 12 s

**Found by** an independent test of the connectors, as a lead. ffmpeg sends video every 128 ms beside sound of 8 kHz. The agent and the gateway showed nothing for 12 s, and the log said that it did not run in real time.

**Cause.** A second of video must arrive on the floor of its delays. Only a burst's last picture can, and it counted for one frame.

**A fix that was undone.** That picture counted for its burst, up to an eighth of a second, and the same sources were shown after 2.8 s.
But an independent test then had 150 to 190 frames of a backlog shown as live, at least 0.5 s old, as it drained at 1.02 times real time. Bursts move the last picture's delay by up to a frame, which hides such a drain among eight touches. Our own test had tried nothing slower than 1.05.

**Tests.** `TestABacklogThatDrainsInBurstsDoesNotKeepPace` fails with that fix. `TestASourceThatSendsInBurstsSoonKeepsPace` is expected to fail.
