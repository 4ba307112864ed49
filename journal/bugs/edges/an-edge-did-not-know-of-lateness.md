# An edge said "nothing is coming" of a late camera

**Found by** an independent test of the operator's tools. In the cluster the same viewer was given the true reason.

**Cause.** A pull that brings no video is not attached to the camera, so the delay in its Ladder was not taken.

**Fix.** The Supply to an edge has the delay while the camera is withheld.

**Tests.** `TestAnEdgeKnowsThatACameraOfTheClusterIsLate`.
