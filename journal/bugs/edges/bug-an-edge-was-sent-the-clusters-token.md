# Revoking at an edge sent it an operator's token for the cluster

Found by an independent test of access.

**How it showed.** The edge refused the token, but could have used it at the cluster.

**Cause.** The command signed one kind of token, for whatever `--relay` named.

**Fix.** `--at` signs one for the edge. The command first asks with no token, and sends none for the cluster to a relay that says that it is an edge's. An edge in bad hands can lie, so the guide says to give `--at`.

**Tests.** `TestNoTokenForTheClusterIsSentToAnEdge`.
