# A name got 404 while its spare was publishing on an edge

**Found by** an independent test of the core. For 1.4 s after the cluster's publisher stopped, offers and stills got 404, in the cluster and at the edge itself: 50 in three stops.

**Cause.** An edge does not forward a camera that is outranked, and no relay's Statement had it.

**Fix.** A Statement names those as `outranked`, and a roll call then denies none of them. The edge knows from its own sessions. The cluster knows from the edge's pull, if its token may publish the name, and believes that for 5 s. The tester's script then had no 404 in four stops.

**Not taken.** To have the edge report itself as partial. Every other name that it may publish would get 503 for as long as it had a spare.

**Tests.** `TestTheClusterDoesNotDenyANameThatHasASpareOnAnEdge` and `TestAnEdgeDoesNotDenyTheNameOfItsOwnSpare`.

**Cost.** If both publishers stop together, a stock player can be admitted for 5 s more.
