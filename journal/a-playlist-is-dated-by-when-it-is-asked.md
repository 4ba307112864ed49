# A playlist's frames are dated by when ffmpeg asked for them

**Found by** an independent test, as a lead: posted positions were 1.45 s ahead of their frames.

**How it showed.** With segments of 2 s, the first 10 s of a recording were dated 1.96 s late, and had the positions of that moment. In another run all 30 s were 1.0 to 1.3 s late.

**Cause.** ffmpeg asks for the list once in each segment's length, so a segment waits for up to that long, and nothing in it says so. The times of asking drift, and the error ends once one has come just after a segment.

**Not fixed.** ffmpeg has no option to ask more often. Our proxy passes its bytes as they are, so it would have to rewrite lists in passing, or ask for them by itself; neither was built.
Nor would either show how long a segment took to reach its server. To keep no positions [was itself found as a loss](positions-by-another-date-than-the-recordings.md).

**Test.** `TestASegmentIsNotDatedByHowLongItWaitedToBeAskedFor` is expected to fail.
