# A source that sends in bursts is dark for its first 12 s

**Found by** an independent test of the connectors, as a lead. ffmpeg sends video every 128 ms beside sound of 8 kHz. The agent and the gateway showed nothing for 12 s, and the log said that it did not run in real time.

**Cause.** A second of video must arrive on the floor of its delays. Only a burst's last picture can, and it counted for one frame.

**A fix that was undone.** That picture counted for its burst, up to an eighth of a second, and the same sources were shown after 2.8 s.
But an independent test then had 150 to 190 frames of a backlog shown as live, at least 0.5 s old, as it drained at 1.02 times real time. Bursts move the last picture's delay by up to a frame, which hides such a drain among eight touches. Our own test had tried nothing slower than 1.05.

**Fix.** With no backlog, each burst ends with a picture that is under one interval old, so those delays fill a band. A line is fitted to them all, and must be as level as a clock may be, by two standard errors.
In virtual time, with 324 sources in each row (15 to 60 frames a second, bursts of 60 to 300 ms, 30 s):

| Jitter | Mean wait of a healthy one | Drains ever shown, at 1.004 | at 1.007 | 1.02 |
|--:|--:|--:|--:|--:|
| 1 ms | 11.1 s, now 6.2 | 20, now 25 | 11, the same | 1, the same |
| 10 ms | 13.3 s, now 6.3 | 36, now 41 | 15, the same | 4, the same |
| 25 ms | over 21.9 s, now 7.4 | 31, now 36 | 11, the same | 5, the same |

At 25 ms, 110 healthy ones had not been shown at all. To allow twice the tilt gave a wait of 5 s, but showed nine drains in ten at 1.004.

**Tests.** `TestBurstsThatJitterKeepPaceUnlessTheyDrainABacklog` and `TestABacklogThatDrainsInBurstsDoesNotKeepPace`. `TestASourceThatSendsInBurstsSoonKeepsPace` asks for 3 s, and is still expected to fail.
