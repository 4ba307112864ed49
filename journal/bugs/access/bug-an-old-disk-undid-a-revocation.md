# An old or empty disk undid a revocation

Found by an independent test of access.

**How it showed.** A restored relay whose peers were down admitted a revoked token after 5 s. An empty one whose `--peers` led only to itself did so at once.

**Cause.** A relay cannot tell an old disk from a current one, yet trusted its own after a grace. It also counted itself as a peer.

**Fix.** It needs a peer that has caught up, or all members, or the operator's word. One that said goodbye is not awaited if most are there. An edge's relay may have the list from the cluster. Its own answer, by any name, counts for nothing.

**Tests.** `TestWhenARelayThatHasStartedAdmitsClients`, whose two rows that pinned the grace now forbid it, and the three tests before it.

**Cost.** If all restart and one stays dead, the rest admit nobody until the operator's word. So does the survivor of an edge's pair with no link. `AwaitingRevocations` fires.
