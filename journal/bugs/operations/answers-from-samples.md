# Three complete lists of viewers that were false

**Found by** an independent test of the core.

**From before a pause.** A relay that woke gave viewers and cameras that had been dead for 15 s, since operators' routes never looked at their sample's age. They now wait up to 0.5 s for one that is overdue, and give 503 if it is over 3 s old. `TestOperatorsAreNotAnsweredFromBeforeAPause`.

**Nobody, during a drain.** Each relay samples at its own moment of the second, so a viewer who moved was in neither report, or in both. A report now says who came and left since the sample before, and the merge counts each player once (`overview/moves.go`). `TestAViewerWhoMovesIsListedOnceWhicheverRelaySamplesFirst`.

**No edge, on a page.** Edges that no relay had a report of were added only to an answer that was not paged. Every page of viewers has them now. Pages of the cluster have only the silent ones, since a test of the fix found blank rows for the rest. `TestAPageOfViewersNamesAnEdgeThatReportsToNoneOfItsRelays`.

**Cost.** A viewer who has left is listed for a second more. For a second after a move, `total` can count it twice if its rows are beyond `limit` or on two pages.
