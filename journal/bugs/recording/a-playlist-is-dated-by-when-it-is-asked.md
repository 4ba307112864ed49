# A playlist's frames were dated by when ffmpeg asked for them

**Found by** an independent test, as a lead: posted positions were 1.45 s ahead of their frames.

**How it showed.** With segments of 2 s, the first 10 s of a recording were dated 1.96 s late, and had the positions of that moment. In another run all 30 s were 1.0 to 1.3 s late.

**Cause.** ffmpeg asks for the list once in each segment's length, so a segment waits for up to that long, and nothing in it says so. The times of asking drift, and the error ends once one has come just after a segment.

**Fix.** Every two minutes the tap repeats ffmpeg's request for the list, up to twenty times in a segment's length, until it grows (`tap/playlist.go`). When ffmpeg asks for that segment, its wait is known.
It is taken off the recorded frames' times, and counts toward the live picture's age. Timestamps carry it to the other segments. A wait that was not seen counts as none.

| Segments | First frame, after its segment's listing allows: before | now |
|--:|--:|--:|
| 6 s | 8.7 s, and the next take 5.8 s | 0.64 s |

ffmpeg has no option to ask more often. To shorten the lengths in the list as it passes was weighed, but ffmpeg gives up on a list that it has read too often with no news.

An independent test of the first fix found two new faults.

| Fault | Cure | Test |
|---|---|---|
| It asked ten times a second, for ever. That spent a server's quota of 200 requests a minute, and half of the recording was lost | It asks only as above | `TestAListIsAskedForLittleMoreThanFFmpegDoes` |
| A server listed each segment as it began, and frames were dated up to 4.9 s early | A wait counts only if the segment is whole while it is still the newest. That alone failed, since the next was listed a frame later, so a server that sends chunks is given 0.3 s | `TestASegmentThatWasListedBeforeItWasWholeHasNotWaited` |

It also found a connection's first 18 s still up to 5.6 s late, as a take of their own: their piece was finished before any segment had been timed. It now stays open for 30 s of video, which is enough for segments of up to about 7 s: `TestAPlaylistsFirstSegmentsAreDatedByTheFirstThatIsTimed`.

**Tests.** `TestASegmentIsNotDatedByHowLongItWaitedToBeAskedFor`, `TestASegmentsWaitToBeAskedForCountsTowardItsAge` and `TestASegmentHasWaitedOnlyForAsLongAsItWasSeenToBeListed`.

**Cost.** Up to about thirty more requests in two minutes. The segment that is timed waits for one of them, or if it comes in chunks up to 1.3 s more. A server that fails or refuses one is asked no more on that connection.

**What is left.** Nothing shows how long a segment took to reach its server. DASH's manifests are not read. A wait of nearly a whole segment is missed, since the next is listed before it is checked: `TestASegmentThatHasOnlyJustBeenFollowedHasWaited`.

An independent test then had a server list each segment as it began, and hold its answer until it was whole. Every frame was dated a segment early. So after any answer that took 100 ms, the tap gives the next segment 300 ms to be listed, as it does after chunks. `TestASegmentWhoseAnswerWasHeldUntilItWasWholeHasNotWaited` shows it. One that is asked for in its last 100 ms is not told apart.
