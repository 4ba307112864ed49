# A revoked key's video stayed in the store

Found by independent tests of the operator's tools and of clients.

**How it showed.** It did so if the gateway had uploaded a piece and deleted its own copy before it heard, or if the store came back without its marks.

**Cause.** Only pieces on the disk were marked, and only once.

**Fix.** The gateway lists the store for that key's pieces. Each minute it marks again any piece that the store lists and the disk has a mark for. To keep unjudged pieces on the disk instead was rejected, since a gateway that hears no relay would fill it.

A second test found three faults in the marks themselves. One hid a good key's piece that an older release had given the same number, so the times must now agree too. One that was written and whose piece was never moved was not sent, so the marks themselves are now sent. And a bucket listed a shorter copy of a marked piece, so it now follows the disk's rule. It also found that a slow restore outlasted the note of whose the pieces were, so a revoked key's is kept for good.

**Tests.** `TestARevokedKeysPiecesAreSetAsideHoweverLateARestoreBringsThem`, `TestAStoreListsNoShorterCopyOfAPieceThatWasMarkedAndNeverMoved`, `TestWhatOnlyTheStoreHasIsSetAsideAndStaysSoIfTheStoreForgets`.

**Cost.** It takes keys that may list the bucket, and one request a minute for each run of marks.
