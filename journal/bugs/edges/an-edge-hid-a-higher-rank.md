# An edge showed its own camera in place of a higher rank

**Found by** an independent test of the operator's tools. Rank 0 on an edge hid the cluster's rank 5, and neither side said `contested`.

**Cause.** An edge closed its pull as soon as it had a camera of that name.

**Fix.** An edge that has cameras which it may also pull looks for their names in the cluster's list. For one that is there it keeps a pull open, whose Supply names the publisher (`relay/edgerival.go`).

**Tests.** `TestAnEdgeShowsItsOwnCameraUnlessTheClustersOutranksIt`.

**Cost, and what is left.** The edge also looks as soon as a publisher dials (`TestAnEdgeLooksForAHigherRankAsSoonAsItsOwnCameraDials`). Before that, its own camera was shown for its first 3 s in two starts of three on real processes, and with it in none of six. A far link still leaves a few round trips. Between equal ranks the edge's own is shown, as contested, since a Supply does not say when its publisher began: `TestAnEdgeShowsTheLaterOfTwoEqualPublishers` is expected to fail. The cluster does not hear of a rival that the edge may not publish.
