# An edge never denied a camera of its own site

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** An edge could publish `ship*` and watch `cam*`, as the guide advises. A player that asked it for a `ship` camera that was off got 503 for ever, with "this edge cannot ask the cluster".

**The cause.** The edge asked the cluster for every name, and took the cluster's 403 for silence.

**The fix.** For a name that its token may publish and may not fetch, the word of the edge's own relays is final. The 404 says that it speaks only of this edge.

The first try did so for every name that it may not fetch. An older test showed that this denies a camera which is live in the cluster, so such names still get 503.

**The test.** `TestAnEdgeDeniesACameraThatItLacksAndMayNotFetch`. The fix saves a request to the cluster.
