# An edge forgot what was revoked there

Found by an independent test of the operator's tools.

**How it showed.** One of an edge's pair came back with an empty disk while the other was paused, and admitted a token whose revocation the edge had confirmed.

**Cause.** It may start by the cluster's list, and the cluster never had an edge's own revocations.

**Fix.** The edge deposits them with the cluster, under kinds that only that edge reads. To wait for the pair instead was rejected: the survivor of a pair could then not restart with a good link. So was taking them as they are, since a stolen edge could then revoke anybody.

A second test found gaps: a name's postdated tokens had no copy, expired ones counted toward the limit, and only one relay of the cluster was tried. Those are mended.

**Tests.** `TestAPostdatedTokenThatOnlyAnEdgeHasSeenIsDepositedWithItsName`, `TestWhatWasRevokedAtAnEdgeOutlivesItsDisksAndTouchesNobodyElse`.

**Cost.** Each takes one of the cluster's 10,000 entries, up to 500 for an edge. A revocation at an edge with no link waits 3 s, and is confirmed without the copy. If a disk is then lost and the other relay stays silent as the link returns, it is undone. One that was made before this change [got its copy later](bug-an-edges-older-revocations-had-no-copy.md).
