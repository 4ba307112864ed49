# An edge was forgotten when one of its two tokens was revoked

**Found by** an independent test of the operator's tools. Each relay of an edge had its own token. With the link down, the later was revoked. The edge's live camera got 404, and a revocation that it lacked was confirmed.

**Cause.** The cluster kept one token for each edge.

**Fix.** It keeps up to eight, and forgets one only when the whole edge has gone on reporting without it (`cluster/edges.go`).

**Test.** `TestAnEdgeIsKnownWhileATokenThatItUsesIsGood`.

**Cost.** To end an edge, revoke each token that it was using, or their name.
