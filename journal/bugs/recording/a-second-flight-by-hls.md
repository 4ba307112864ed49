# A second flight by HLS was never recorded

**Found by** an independent test. The agent joined a playlist that keeps all its segments, late in a flight. The packager began a shorter flight, and none of its 420 frames was recorded, with status 0.

**Cause.** A list that has gone back was told from an old copy by the bytes of a segment that had been read. The new list never reached those, so it passed for an old copy for good.

**Fix.** A list that has gone back and has no such segment is a restart once it grows or ends, unless its dates show it to be an old copy. A list whose segments differ only in their queries is followed by those queries, since it too stood still in silence if its sequence number stayed 0.

**Tests.** `TestASecondFlightIsReadThoughItNeverReachesTheSegmentsThatWereRead`, `TestAnOldCopyFromBeforeAJoinIsNoSecondFlight` and `TestSegmentsMayDifferOnlyInTheirQueryWhileTheSequenceStandsStill`. The tests' packager can now tell segments by their queries.

**Cost.** If a list has no dates, and after a join only a cache answers that lags by over three segments, that passes for a restart, and its segments are recorded once more.
