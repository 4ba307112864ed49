# A slow camera's viewers lost their layer, or never had it

Found by an independent test of the core. The first case below was found in the simulator, while the others were traced.

**How it showed,** on clean links of 20 Mbps:

| camera | before | after |
|---|---|---|
| 3 or 4 frames a second | 18 to 25 changes of layer a minute, and frozen for 10 to 17% of the time | one climb, and no freeze |
| 1 or 2 a second, all keyframes | every third frame lost, on the base layer for good | the top layer |
| a frame every 2 or 2.5 s | up to two frames in three lost, on the base layer for good | the top layer |

**The causes.** Each took the camera's own pace for trouble.

- The feed took its reports to be overdue when the newest acknowledged packet was much older than the newest sent. At each frame of a slow camera it is. So no layer was ever proven, and the next keyframe restarted the picture a layer lower.
- The viewer timed the camera only by frames that are no keyframes. Until it had one, each wait was a freeze, after which it refuses a higher layer. The refusal called for another keyframe, so even an ordinary slow camera could stay untimed.
- The meter ignored a frame that lasted over 2 s, so no layer had a rate.

**The fix.** The feed allows for the interval, and holds a slow camera's viewer back from a climb until its third frame. The viewer goes by keyframes when it has had no other frame for 20 s. The meter takes frames of up to 3 s, once two in a row are slow.
On real processes, all nine of the tester's viewers then had every frame of the last 30 s, on the top layer.

**Tried, and left out.** To pace a slow camera's uplink by its frames' size, and not its rate, changed nothing.

**The tests.** `TestASlowCamerasViewersHoldItsTopLayer`, `TestTheWaitBetweenKeyframesIsAFreezeOnlyIfTheCameraHasOtherFrames` and `TestTheSlowestCameraHasARate`.

**What is left.** A camera with a frame every 2 s or more can lose a few of its first: `TestTheSlowestCameraLosesNoFrameAtItsStart`.
A layer whose frames are too large to cross in 400 ms is withheld, as the top one of `two-frames-a-second` is.
