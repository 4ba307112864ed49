# `camera.up` for a dead camera, and `camera.down` for a watched one

**Found by** an independent test of the operator's tools. A relay woke from a pause, and `up` was sent for a camera that had been off for 20 s. A camera whose base layer stopped was called down while its next was watched.

**Cause.** A sighting outlasted two samples, however far apart. And only the base layer counted as a picture.

**Fix.** A sighting ends after 4 s unseen, and any live layer counts. A camera that publishes directly also stops counting as an edge's.

**Tests.** `TestASightingDoesNotOutlastAPauseNorItsEdge`, `TestACameraWhoseBaseLayerHasStoppedIsStillOnItsRelay`.
