# "Nobody is publishing", while the spare was

**Found by** an independent test of the core. For 1.5 s after a main publisher's SIGTERM, offers got 404 and complete lists lacked the camera.

**Cause.** The main's claim went at once, and the spare stayed barred until the main had been silent for long enough. A relay's Statement had no case for a barred source that is sending.

**Fix.** Such a source is stated as expected, so offers get 503. Lists are mended as for [a camera that fails over](../cluster/a-list-lacked-a-moving-camera.md).

**Tests.** `TestACameraIsNotDeniedWhileItsSpareWaitsToStepIn`.

A lone relay also denied a still without looking at its Statement. It asks as a cluster's relay does. That has no test of its own.
