# A camera with no picture was listed after a restart

**Found by** an independent test of the core. For 5 s after each restart, complete lists had agents whose sources had long stopped.

**Cause.** Such an agent fails over like any other, and its new relay expected video of whatever had just moved to it.

**Fix.** It goes by the publisher's Ladder. One with no live layer, which is not late either, is stated as idle (`relay/statement.go`). The same case then had no such list in three restarts.

**Test.** `TestACameraThatMovesIsExpectedOnlyIfItHasAPicture`.

**What is left.** One that an edge forwards is still expected for those 5 s, since the edge's relay may only be waiting for its first frame.
