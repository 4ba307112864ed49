# Two publishers on one edge were not contested in the cluster

**Found by** an independent test of the core. Aboard the name was contested. Ashore no list and no viewer said so.

**Cause.** The edge forwards only the holder. Its Pongs already said that there was another, but the cluster read that only from pulls.

**Fix.** It now takes an edge's word for it, and passes that on as `contested_on_edge`. On real processes all five relays then said so, and none 7 s after the second had stopped.

**Not taken.** To enter the second among the name's `others`. The edge pulls a contested name, would be told of its own publisher as one of the cluster's, and would repeat that for ever.

**Test.** `TestTwoPublishersOnOneEdgeAreContestedInTheCluster`.

**Cost.** The cluster does not name that rival. When a rival in the cluster stops, an edge's camera stays contested there for up to 3 s longer.
