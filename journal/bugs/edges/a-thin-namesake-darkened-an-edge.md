# A namesake whose video could not cross darkened an edge's camera

**Found by** an independent test of the core, and [left open](../publishers/a-far-namesake-darkened-a-near-camera.md).

**Cause.** The edge went by word of the cluster's publisher, which crosses a link that is too thin for its video.

**Fix.** If no frame comes in time for 4 s while one is asked for, the edge shows its own. The pull goes on bringing the base layer, to nobody, and the cluster's is back once that has come for 3 s with no break.
To try again on a timer was not taken: each try would darken the crew for 4 s.

On real processes, with a base layer of 300 kbps and 25 s of a link of 100 or 250 kbps, a lone edge's viewer was dark for 24 s. It is now dark for 4 to 5, in one run for 14, and has the cluster's camera 3 s after the link is wide again.
With a wide link, a failover in the cluster changed no publisher.

**Tests.** `TestAnEdgeKeepsItsOwnCameraBesideOneWhoseVideoCannotCross`, `TestAnEdgeShowsItsOwnCameraOnlyWhileTheClustersCannotCross` and `TestASilentViewerDoesNotGiveAnEdgesCameraTheName`.

**Cost.** The base layer keeps its share of the link meanwhile. If the cluster's publisher takes over 4 s to make a first keyframe, the edge's is shown until 3 s after that.

**What is left.** At 330 and 420 kbps a frame crossed every few seconds, so the cluster's kept the name with a picture that kept stopping. A stricter rule would swap publishers at each bad spell.
`TestAnEdgeKeepsItsOwnCameraBesideOneThatCrossesOnlyNowAndThen` is expected to fail. A main that dials a relay itself, on too thin an uplink, keeps its spare off likewise.

**A pair can still be dark,** as an independent test of the fix found: for 19 to 29 s of 32, on 60 to 150 kbps both ways, where it had been 26. The runs above thinned only the way in.
The relay on which the camera stands by goes on waiting for the cluster's: `TestAnEdgesStandbyRelayShowsItsOwnCameraWhileTheClustersCannotCross` is expected to fail.
To have that one judge too, and both remember for 4 s with no viewer, left 18 to 25 s. So there is another cause, which was not traced.
