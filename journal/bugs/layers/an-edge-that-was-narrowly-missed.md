# Through jitter, a link just over an edge was read as just under it

Found by a simulation. It is what was left of [bug 53](bug-53-a-layer-low-at-an-edge.md).

**How it showed.** On about one seed in twenty of `near-an-edge`, a viewer was without its top layer for 19 s or more.

**The cause.** The usual cluster is too fast for such a link. Its queue keeps the lower bound short, and the search ends at the first reading that is a little low.

**The fix** (`probe/closecall.go`). Through 3 to 7 ms of noise, an edge that was narrowly missed is asked about again at once, with a long cluster at hardly more than the edge.

**The test.** `TestLinksNearAnEdgeKeepTheirLayerOnAnySeed`, on seeds 15 to 214. Of seeds 1 to 20 one broke, and none does.

**The cost.** Padding there is 3.3% of the video, for 2.9%. The rate (3,350 kbps) and frames' age (194 ms at p99) are as they were. The slowest first climb takes 26 s, for 23.
