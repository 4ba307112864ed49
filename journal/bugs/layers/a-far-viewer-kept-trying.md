# A far viewer froze at each try for the top layer

Found by an independent study in the simulator, which proposed the fix.

**How it showed.** On a clean, wide path across regions the top layer was tried every 20 s, at 450 ms of freeze each time.

**The cause.** After 15 s the relay forgot how long that layer's keyframes took to arrive, and assumed a fast uplink.

**The fix.** It keeps the old reading as far as the next lower layer bears it out. In that study `base_flows` went from breaking on 20 of 20 seeds to 2.

**The test.** `TestAFarViewerDoesNotKeepTryingALayerThatIsLate`.

**What is left.** The viewer stays a layer low, since the bound on a frame's age counts the way back. Its round trip to the camera is 326 ms, and a top keyframe takes 65 ms on the uplink, which with the viewer's own link is over the deadline. [No two clocks can tell](../../decisions/ages/asymmetry.md) that path from one whose whole delay is toward the viewer, so only `--max-asymmetry` can mend it. With jitter and loss the study's gain was small: frozen for 1.8% of the time, against 2.4%.
