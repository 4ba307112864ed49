# A playlist's frames were dated by when ffmpeg asked for them

**Found by** an independent test, as a lead: posted positions were 1.45 s ahead of their frames.

**How it showed.** With segments of 2 s, the first 10 s of a recording were dated 1.96 s late, and had the positions of that moment. In another run all 30 s were 1.0 to 1.3 s late.

**Cause.** ffmpeg asks for the list once in each segment's length, so a segment waits for up to that long, and nothing in it says so. The times of asking drift, and the error ends once one has come just after a segment.

**Fix.** The tap repeats ffmpeg's request for the list ten times a second, and notes when each segment is first in it (`tap/playlist.go`). When ffmpeg asks for that segment, its wait is known. It is taken off the recorded frames' times, and counts toward the live picture's age.
A wait that was not seen counts as none, so no frame is dated too early by this.

| Segments | First frame, after its segment's listing allows: before | now |
|--:|--:|--:|
| 2 s | 0.17 s, by luck | 0.12 s |
| 6 s | 8.7 s, and the next take 5.8 s | 0.44 s |

ffmpeg has no option to ask more often. To shorten the lengths in the list as it passes was weighed, but ffmpeg gives up on a list that it has read too often with no news.

**Tests.** `TestASegmentIsNotDatedByHowLongItWaitedToBeAskedFor`, `TestASegmentsWaitToBeAskedForCountsTowardItsAge` and `TestASegmentHasWaitedOnlyForAsLongAsItWasSeenToBeListed`.

**Cost.** One more connection to the server, and up to ten requests or 10 kB a second, so a long list is asked for less often. A server that fails or refuses one is asked no more on that connection.

**What is left.** Nothing shows how long a segment took to reach its server. DASH's manifests are not read.
