# An edge sent `camera.down` for a camera that it was showing

**Found by** an independent test of the core. A higher rank of an edge camera's name began in the cluster, and 14 s later the edge's own webhook called it down.

**Cause.** Webhooks go by the cameras whose video a relay takes from a publisher. One that gives way to the cluster's is pulled, so no relay of the edge had it.

**Fix.** A relay also counts those that are sending to it while they are outranked.

**Test.** `TestAnEdgeDoesNotDenyTheNameOfItsOwnSpare`, and the tester's script.

**Cost.** None.
