# Cameras that nobody watched filled an edge's link

Found by an independent study of edges in the simulator.

**How it showed.** Beside 13 unwatched cameras on 4.6 Mbps, the viewers of two were frozen 96% of the time.

**The cause.** A forwarded camera always sent its base layer, as its sign of life.

**The fix.** It rests 3 s after its last viewer, as a gateway's camera does, and scraps of padding are its sign of life. To rest only on a link that is short was rejected: the shortage ends when they rest, so they would wake and bring it back.

**The test.** `TestAnEdgesUnwatchedCamerasLeaveItsLinkToTheWatched`. On real processes, behind Linux's shaper, those viewers were frozen for 59 s of 60 before, and never after. A first viewer of a resting camera had a picture in 0.1 s.

**The cost.** The cluster keeps no keyframes of such a camera, so its first viewer or still waits for one from the edge.
