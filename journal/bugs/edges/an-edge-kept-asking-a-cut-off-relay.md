# An edge kept asking a relay that was cut off from its cluster

Found by an independent test of the core.

**How it showed.** For the whole cut the edge listed no camera, and gave stock players 503, though it reached the two other relays.

**The cause.** It left a relay only if that was unreachable or refused a report.

**The fix.** The answer to a report says how many relays are heard, and how many silent. While any is silent, the edge also reports to each of the others in turn, and goes over to one that hears more.
To move on at any incomplete list would not do: both sides of a cut give those.

**The test.** `TestAnEdgeLeavesARelayThatIsCutOffFromItsCluster`.

**The cost.** Twice the reports while a member is silent.
