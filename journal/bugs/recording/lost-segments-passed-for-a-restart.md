# Lost HLS segments passed for a restart

**Found by** an independent test. Segments of 1 s were listed under a target duration of 10 s, and seven left the playlist during an outage. The recording had the hole, but the exit status was 0.

**Cause.** A leap in the numbers counts as a loss only if there was time to film so many segments, and each was taken to last a quarter of the target duration or more.

**Fix.** It goes by the lengths that the two lists state.

**Test.** `TestSegmentsThatLeftTheListAreLostThoughItsTargetDurationIsLong`. It costs nothing.
