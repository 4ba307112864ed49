# A second flight by HLS was never recorded

**Found by** an independent test. The agent joined a playlist that keeps all its segments, late in a flight. The packager began a shorter flight, and none of its 420 frames was recorded, with status 0.

**Cause.** A list that has gone back was told from an old copy by the bytes of a segment that had been read. The new list never reached those, so it passed for an old copy for good.

**Fix.** A list that has gone back and has no such segment is a restart once it grows or ends, unless its dates show it to be an old copy. A list whose segments differ only in their queries is followed by those queries, since it too stood still in silence if its sequence number stayed 0.

**Tests.** `TestASecondFlightIsReadThoughItNeverReachesTheSegmentsThatWereRead`, `TestAnOldCopyFromBeforeAJoinIsNoSecondFlight` and `TestSegmentsMayDifferOnlyInTheirQueryWhileTheSequenceStandsStill`. The tests' packager can now tell segments by their queries.

**The first fix made a new bug,** which an independent test found: a copy that lagged by eight segments just after a join passed for a restart, and 150 frames were recorded twice. Such a list is now a copy if its newest segment's `Last-Modified` is before that of the last one read, or, with no dates, if the server has the segment that follows the last list's (`TestACopyThatLagsJustAfterAJoinIsNoSecondFlight`). So is an earlier flight's finished list (`TestTheLastFlightsFinishedPlaylistFromACacheIsNoRestart`).

**The seeded test of all sources found one more,** which was old. A finished playlist that was replaced whole, by one as long or longer, was never checked for a restart. A segment that was read is now fetched again if the list has changed, and every twenty target durations in any case (`TestAFinishedFlightThatTakesThePlaceOfAnotherIsRead`).

**Cost.** A finished playlist costs one segment in every twenty segments' time. With no dates at all, and segments that are not named by their numbers, a copy that lags just after a join still passes for a restart.
