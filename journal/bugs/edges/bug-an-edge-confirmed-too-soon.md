# An edge confirmed what the loss of one disk could undo

Found by an independent test of the operator's tools.

**How it showed.** With the link cut, a token was revoked at an edge's pair, with exit status 0. One relay lost its disk, the other was paused, and the link came back. The empty relay gave the token 200.

**Cause.** An edge's relay may start by the list of any relay of the cluster. Yet the edge confirmed without waiting for [its deposit](bug-an-edge-forgot-its-own-revocation.md), and the cluster took a deposit without saying who had saved it.

**Fix.** The edge confirms only once every relay of the cluster has saved the copy. Otherwise the revocation is in force, and the command exits with 3 and says why. That covers no link, an older cluster and the limit of 500. `--check` deposits too, so it also serves for one that was made before the upgrade. The same story on real processes now gives 3, and then 0 from `--check`.

**Tests.** `TestAnEdgeConfirmsOnlyWhatWouldOutlastItsDisks`.

**Cost.** An edge with no link confirms nothing, and takes 5 s to say so. Nor does it while a relay of the cluster is silent. After a burst of 20, an edge confirms two a second.

**What has no fix.** One that is *not* confirmed can still be undone for a while. Take two histories: in one nothing was revoked during the cut, and in the other something was. The empty relay has the same disk in both, hears the same from the cluster, and nothing from its pair. The rule that it may start by the cluster's list has it start in the first, and so it starts in the second. `TestAnEdgesLostDiskUndoesNothingThatWasRevokedThereWithNoLink` stays an expected failure for that.
That is the trade which the rule makes: an edge with a link may lose one relay and the other's disk, and still start with nobody on site. The cluster cannot tell the two histories apart either, since a cut link and a power cut are both silence.
