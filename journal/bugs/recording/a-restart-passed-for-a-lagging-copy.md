# A packager's restart passed for a lagging copy, and a tidied flight for a restart

**Found by** an independent test of [the fixes for a second flight](a-second-flight-by-hls.md).

**A flight was lost, with status 0.** The agent had joined late, and the packager began a shorter flight. Its files' dates had gone back, as after a reboot with no clock, or they had none and an earlier flight had left the next name.

**Cause.** Either sign of an old copy was final.

**Fix.** A list that has grown while it was behind is a restart once it ends, or has been behind for 30 target durations, in which the believed list never came.

**Test.** `TestASecondFlightIsReadThoughItsFilesPassForThoseOfAnOldCopy`.

**Cost.** Such a flight can be dark for those 30 durations, and what leaves its playlist meanwhile is lost. A cache that lags by more than that just after a join passes for a restart.

**A finished flight was read again.** Its last segment is fetched now and then, and any other bytes passed for another flight. A page in its place made a false loss, with status 1. A page now proves nothing, as a 404 does: `TestAPageInPlaceOfAFinishedFlightsSegmentsIsNoSecondFlight`.

**Still open.** Segments that are remuxed in place are recorded again: `TestAFinishedFlightWhoseSegmentsAreRemuxedInPlaceIsNotReadAgain`. Only their pictures would tell, and the follower parses no video. The check stays, since without it a flight that replaces another is lost in silence.
