# Bug 38: no picture for a new viewer, once a camera's base layer has stopped

Found by the review of the viewer.

**How it showed.** 0 frames in 15 s, while an earlier viewer had 450. It struck for half of the camera's timestamps.

**Cause.** The relay offered the lowest layer that it had. The viewer refused every keyframe above the proven layer, which for a newcomer is the base, and nothing ended that.
In the other half of the time a comparison with a timestamp of zero let anything through ([bug 28](../failover/bug-28-restart-on-an-unproven-layer.md)).

**Fix.** The relay answers such a refusal with its lowest live layer. The viewer lets the picture start on that, once and on that session.
It does not count as proven, so a relay that has the base layer is still held to it.

**What it cost.** A change of [protocol](../../../docs/reference/protocol.md): a relay may send a Proof with `refused`. An older viewer ignores that, and stays dark. Such a join takes two keyframes.
`safe_restart` says "base if none", which a camera with no base layer cannot give.

**Tests.** `TestACameraWhoseBaseLayerHasStoppedCanStillBeWatched`, `TestACamerasLowestLayerIsAllowedButNotProven`.

## Dark for good once the relay had climbed

Found by running that test while its process was stopped now and then for 0.2 to 0.5 s.

**How it showed.** In 6 runs of 136 the viewer had no picture in the end, though it was told "the camera's best picture".

**Cause.** After a refusal the relay held the picture to the proven layer only if that was live. Without a base layer it went on sending the top one, which the viewer went on refusing.
The same held for a proven middle layer that had stopped, until the proof lapsed.

**Fix** (`feed/restart.go`). After a refusal the picture starts on the nearest live layer below the proven one, or else on the lowest. None of 288 runs was dark for that reason.
`TestAPictureWhoseProvenLayerHasStoppedRestartsOnOneThatItsViewerAllows` fails without the fix.

**What it cost.** Such a picture stays on that layer for 1.2 s, like any other that restarts. The survey's faults and cameras are unchanged on two seeds.

## Dark for good if the publisher had shed the rest

Found by the same runs: about one in 300 said "nothing is coming from the camera", for 45 s and more. The cause was found by reading, and shown in virtual time.

**Cause.** The publisher had shed its upper layers when the base stopped. With no video to send it measured nothing, and so never climbed again.

**Fix** (`upload/bare.go`). Once only layers that are not carried have been written for 2 s and thirty frames, the lowest of them is sent. `TestACameraWhoseOnlyCarriedLayerStopsSendsTheNext` fails without it.

**What it cost.** An uplink that is too thin for that layer is filled again 2 s after each time that it is shed, for as long as the base is missing. The survey's cameras are unchanged on two seeds.
A tester of the fix found that thirty frames take 6 s at five frames a second, and 15 s at two. Such a camera used to stay dark for good.
That is still open (`TestASlowCameraWhoseOnlyCarriedLayerStopsSoonSendsTheNext`, expected to fail; it passes at thirty frames a second).
The frames are counted so that a stall of the process does not pass for the 2 s. Adding up the gaps between them, each for at most 500 ms, might do both, and has not been tried.
