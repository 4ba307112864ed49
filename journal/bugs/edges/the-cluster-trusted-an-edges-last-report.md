# The cluster spoke for an edge by its last report

**Found by** an independent test of the core. For 3.8 s after an edge's link was lost, complete lists of 1 s of age lacked a camera that had begun there, and offers got 404. The list of viewers was complete, and empty, while somebody watched on an edge's relay that had never reported.

**Cause.** An edge cannot be asked, and its reports were taken for the present.

**Fix.** A list's `age_ms` includes that of the reports. A stock player's 404 waits for the next report of each edge that may publish the name. Our viewers dial again by themselves, and would take that wait for a dead relay, so their refusal says how old the edge's word is. The list of viewers names every edge.

**Tests.** `TestTheClustersAnswersOwnUpToWhatAnEdgeHasYetToReport`.

**Cost, and what is left.** Such a 404 takes up to 4 s. With an edge, the cluster's list of viewers is never complete, as its history never is.
