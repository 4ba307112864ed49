# An edge never denied a camera of its own site

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** An edge could publish `ship*` and watch `cam*`, as the guide advises. A player that asked it for a `ship` camera that was off got 503 for ever, with "this edge cannot ask the cluster".

**The cause.** The edge asked the cluster for every name, and took the cluster's 403 for silence.

**The fix.** The cluster also answers an edge's question about a name that it may publish. The edge gives 404 if neither has the camera, and says why it cannot show one that is live elsewhere.

**What failed.** Twice the edge's own word was made final: for every name that it may not fetch, and then for those that it may publish. An older test, and then an independent test of the fix, showed that each denies a camera which is live in the cluster.

**The test.** `TestAnEdgeDeniesACameraOfItsSiteOnlyIfTheClusterLacksItToo`. The edge learns whether such a name is live, which it could learn by publishing. It gets 503 as before until the cluster is upgraded.
