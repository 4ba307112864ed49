# 404 for a camera that an edge could not forward

**Found by** an independent test of the operator's tools. A site's firewall passed only the web port, or the relay with a stock encoder lost the cluster. The cluster said that nobody was publishing.

**Cause.** An edge counted as accounted for while any of its relays reported.

**Fix.** Before each report an edge's relay asks its peers what they do not forward, and says whether anything may be lacking. To count each relay's silence in the cluster instead would have left a retired one silent for good. A relay also pulls and forwards a stock encoder that its peer cannot (`relay/standin.go`).

Two first tries failed on real processes. They took an open session, and then any datagram from the cluster, for proof of forwarding. Only a Pong shows that the cluster hears the edge.

**Tests.** `TestACameraThatAnEdgeCannotForwardIsNotDenied`, `TestAnEdgesRelayForwardsAStockEncoderThatItsPeerCannot`.

**Cost, and what is left.** While one of an edge's relays is silent, the edge's names get 503, until it is back or is removed at the edge.
