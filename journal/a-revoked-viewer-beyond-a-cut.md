# A viewer that is revoked behind a cut draws the camera away

Found by an independent test on real processes. It is open.

**How it showed.** A token was revoked at the camera's relay while that was cut off. Its viewer went on at its standby, which pleaded for the camera, and other viewers froze for 0.3 s as that moved. In the simulator the gap between their frames is 0.6 s.

**Cause.** The standby cannot have heard, and a relay that is cut off goes on serving. To it this is a viewer like any other.

**Considered.** Our own clients could give up all their sessions once any relay says "revoked". But a session that ends carries no reason, and the viewer need only start again at the other relay. Only the camera's publisher joins the two sides, and it may not be shown the list. Neither was built.

**Test.** `TestAViewerThatIsRevokedBehindACutDrawsNoCameraAway` is expected to fail, and holds the others' gap to 0.7 s.
