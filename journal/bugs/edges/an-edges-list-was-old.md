# An edge's complete list was 11 s old

**Found by** an independent test of the operator's tools. It lacked a camera that had been live for 8 s.

**Cause.** An edge served the cluster's last list for 10 s while it fetched the next.

**Fix.** It waits for the next once its own is 2 s old, and calls none complete that is over 3.5 s old.

**Tests.** `TestAnEdgesCompleteListIsNoOlderThanTheClusters`.

**Cost, and what is left.** Such a list takes a round trip to the cluster.
