# A crowd with no common address oscillates (open)

Found by the search in simulation.

**How it shows.** Four viewers behind one policer change layer every 15 s. Six who join 24 on one link take the top layer, and all thirty are frozen 9% of the time.

**Cause.** A policer shows no common delay, so they never group; each probes alone, and nothing counts a viewer's changes. Latecomers find room when probing alone, and the others take the crowd's own queue for a download (`capacity/elastic.go`), so nobody steps down.

**Not fixed yet.** Climbs that keep failing must wait longer, and a crowd's own queue must not pass for a download.

**Tests.** `TestThePromisesHoldWhereABugIsKnown`: `crowd-with-no-address` and `latecomers-with-no-address`, expected to fail.
