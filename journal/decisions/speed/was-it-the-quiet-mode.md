# Three slow failovers, and whether fewer reports caused them

**The problem.** In one storm of overlapping faults on real processes, with `--always-thrifty`, 3 of 134 failovers took 3.6 to 4.0 s. The same seed without that switch had none among 136.
We took it that [a busy relay's fewer reports](quiet-viewers.md) had broken the promise of 3 s.

**The outcome.** We found no sign of that, and changed nothing. In all three, the camera's publisher was killed during the failover, so there was no video to show until its spare took over.

## What the record showed

The two storms had the same seed and different faults: the storm aims at whichever relay a camera is on, and they had parted ways long before. So 0 of 136 was no comparison.

| Viewer | What happened | Picture back, from the publisher's death |
|---|---|--:|
| A WebSocket | Its relay was cut off. It changed camera, had a picture in 0.3 s, and that camera's publisher was killed 0.7 s later | 2.4 s |
| UDP | Its relay was paused. It changed camera, had a picture in 0.4 s, and that camera's publisher was killed 0.6 s later | 1.8 s |
| UDP | Its relay was cut off, the next was draining, and the publisher was killed | **3.6 s** |

The judge restarts its clock at a publisher's death, but looked only at the camera that the viewer had left. That explains the first two.

The third was slow. The spare's video began 2.2 s after the death, as for the first viewer. At that moment this one left the draining relay, which ended 0.2 s later, and its next relay sent nothing for 1.2 s.
That fits the wait for a credit that the old relay could no longer give back, but the record cannot prove it. It took three faults at once.

## The same faults, with and without

| | Failovers | Without | With fewer reports |
|---|--:|--:|--:|
| That sequence of a cut, a drain and a killed publisher, 16 times on real processes: the median and the longest | 82 and 84 | 2.30 and 2.86 s | 2.26 and 2.50 s |
| `search --cluster`, seeds 30001 to 30300: failovers that broke the promise | about 45,000 | 22, in 18 cases | 22, in **the same 18 cases** |

## What does cost something

`STEADYCAST_BUSY=1` forces more than fewer reports. It also has clients take turns to replace their standbys, over 9 s.
On seeds 30001 to 30200, 20 cases then broke `failover`, for 14. We did not trace the six. The likely cause is a second fault in those 9 s, which finds a viewer with no standby.
