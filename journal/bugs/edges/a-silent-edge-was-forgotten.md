# An old disk, or an empty key file, made all forget an edge

**Found by** an independent test of the operator's tools. With a ship's link down, a relay came back with the edge's expired token, or the key file was empty for 8 s. The ship's live camera then got 404.

**Cause.** A recalled token was dated an hour ago, and so replaced the good one. And an edge was deleted at the first moment that its token did not hold.

**Fix.** Edges are saved with their true ages, and the token that was issued later holds. One whose token does not hold is set aside, and deleted only for room.

**Tests.** `TestAnOldDiskDoesNotReplaceAnEdgesToken`, `TestAnEdgeIsKnownAgainOnceItsKeyIsBack`.
