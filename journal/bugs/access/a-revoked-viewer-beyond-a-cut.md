# A viewer that was revoked behind a cut drew the camera away

Found by an independent test on real processes.

**How it showed.** A token was revoked at the camera's relay while that was cut off. Its viewer went on at its standby, which pleaded for the camera, and other viewers froze for 0.3 s as that moved. In the simulator the gap between their frames was 0.6 s.

**Cause.** The standby cannot have heard, and a relay that is cut off goes on serving. To it this is a viewer like any other, and its plea did not say whom it was for.

| Option | Outcome |
|---|---|
| Our clients give up once any relay says "revoked" | A session that ends carries no reason, and the viewer need only start again at the other relay |
| The publisher carries the list across | It may not be shown the list, nor be believed about it |
| **The plea has a digest of each waiting viewer's token** | Chosen |

**Fix.** A token's mark has digests of its ID and its name, keyed with the cluster's secret, and its date. A relay indexes its list of revocations by the same digests, and does not heed a plea that is for revoked tokens alone.

A first fix had a camera remember the tokens whose sessions it had ended. That missed a viewer who had been on another relay of the same side, or who joined later.

**Tests.** `TestAViewerThatIsRevokedBehindACutDrawsNoCameraAway`, `TestAViewerThatWaitsBesideARevokedOneStillDrawsTheCamera`, `TestAViewerThatIsRevokedBehindACutDrawsNoCameraWhoseRelayDidNotPutItOut`, `TestAMarkIsRevokedJustIfItsTokenIs`.

**Cost.** Up to 600 bytes in a plea. Both relays and the publisher must be upgraded.

**What is left.** A revoked viewer still sees a camera that is beyond the cut for any other reason. The command names that side as unreached.
