# Bug 38: no picture for a new viewer, once a camera's base layer has stopped

Found by the review of the viewer.

**How it showed.** 0 frames in 15 s, while an earlier viewer had 450. It struck for half of the camera's timestamps.

**Cause.** The relay offered the lowest layer that it had. The viewer refused every keyframe above the proven layer, which for a newcomer is the base, and nothing ended that.
In the other half of the time a comparison with a timestamp of zero let anything through ([bug 28](bug-28-restart-on-an-unproven-layer.md)).

**Fix.** The relay answers such a refusal with its lowest live layer. The viewer lets the picture start on that, once and on that session.
It does not count as proven, so a relay that has the base layer is still held to it.

**What it cost.** A change of [protocol](../docs/protocol.md): a relay may send a Proof with `refused`. An older viewer ignores that, and stays dark. Such a join takes two keyframes.
`safe_restart` says "base if none", which a camera with no base layer cannot give.

**Tests.** `TestACameraWhoseBaseLayerHasStoppedCanStillBeWatched`, `TestACamerasLowestLayerIsAllowedButNotProven`.
