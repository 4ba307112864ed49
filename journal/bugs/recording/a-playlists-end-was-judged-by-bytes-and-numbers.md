# HLS recorded video twice, or lost it, where bytes and numbers misled

**Found by** independent tests of [earlier](a-restart-passed-for-a-lagging-copy.md) [fixes](hls-stayed-with-a-dead-rendition.md). On the real programs:

| Case | Before | After |
|---|---|---|
| A finished flight's segments are remuxed in place | Recorded again | Once |
| The best rendition ends, and one with other numbers goes on for 6 s | 240 frames of 420, with status 0 | All, once |
| Just after a join a copy lags, with no dates and no numbers in its names | 150 frames twice | Once |

**Cause.** The follower parses no video, so it judged by a segment's bytes, and by how far a list had grown. A remux changes the bytes, and a rendition that lags grows just as one does that outlasts.

**Fix.** Once a list has ended, one rule settles both: a segment is new only if its pictures are. The follower asks its reader (`hls.Config.Compare`), which keeps a checksum of each picture's slices, and the newest timestamp.
The lagging copy has no segment that was read, so that rule cannot reach it. It now passes for a copy if it gives the same names to the same numbers, under the guard that all such signs have: it is a restart once it ends, or has grown behind for 30 target durations.

**Weighed, and not built.** To read the oldest listed segment at each join would give every overlapping list a witness, and do away with the signs of `lags`. It costs each join a segment, and would take an earlier flight's finished list, with other names, for a restart.

**Tests.** `TestAFinishedFlightWhoseSegmentsAreRemuxedInPlaceIsNotReadAgain`, `TestARenditionWithOtherNumbersIsReadThoughItOutlastsTheBestOnlyBriefly` and `TestACopyThatLagsJustAfterAJoinIsNoSecondFlightThoughNothingIsDatedOrNumbered` were expected to fail. Their packager's reader now compares. `TestASegmentIsKnownByItsPicturesInAnyContainer` holds the real one.

**Cost.** One checksum of each picture, and 64 kB for each playlist. After an end, a rendition that still grows costs its newest segment each time. A restart that reuses names with no numbers, and has no dates, is dark until its list reaches a segment that was read, or the guard acts.

**Partly undone.** To know a remux by its pictures [lost whole flights](three-fixes-of-sources-did-more-harm-than-their-bugs.md), so that case is open again. Only timestamps are now compared (`hls.Config.After`), and [those can mislead too](a-lagging-rendition-with-offset-timestamps.md).
