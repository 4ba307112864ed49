# A restart forgot who was removed or retired

**Found by** an independent test of the operator's tools. After a restart of all, a history that lacked a removed relay's viewings was complete, and a retired relay kept every camera from being down. One relay's restart dropped an edge from the history's caveats.

**Cause.** Only the members' addresses were saved. Edges' reports were in one relay's memory.

**Fix.** `members/members-1.json` has each standing, edge and report with its age, and merges as a peer's word does. Edges that only watch are known to all relays too.

**Tests.** `TestWhoWasRetiredRemovedOrSilentOutlivesARestartOfAll`, `TestAnEdgeThatOnlyWatchesIsKnownToAllAndLeavesNoCameraInDoubt`.

**Cost, and what is left.** The time for which a relay was stopped is taken from its wall clock.
