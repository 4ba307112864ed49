# Positions were matched before a frame's time was final

**Found by** independent tests of the clients, in [the fix before this one](positions-by-another-date-than-the-recordings.md).

**How it showed.** A camera whose timestamps ran 4% fast had a posted position on 43 of 600 frames. The first second of a backlog that drained slowly had positions from its future.

**Cause.** A frame reaches the disk within a second, and its telemetry was written with it, once. Its time is final only when its piece ends, which may be 30 s later. Until then a fast clock and a draining queue look alike, so any choice was wrong for one of them.

**Fix.** Nothing is chosen early. Each time that a piece is dated anew, its frames are looked up again, and what has changed is appended as a revision (`archive/revision.go`). So the file agrees with its own times at every checkpoint, and after a kill too.
A connection's first piece stays open while any queue drains, and not only an even one. Frames have no match by arrival only if their piece ends while it still does. The recorder follows that rush for itself, so a stalled disk does not change the answer.

| Weighed | Why not |
|---|---|
| Store the posts, and let readers match | KLV with no timestamp has the same fault, and its matching would have had to move into every reader |
| Write the piece again as it ends | It needs room on a full disk, and a kill leaves the first guess |

**Tests.** Those of `archiver/posts_test.go`, which go through the disk and a clip, with and without a kill. On the real programs, 600 of 600 frames had the right position at 1.2%, 4% and 20% fast.

**Cost.** Some kilobytes in a piece that is dated anew. A relay of an earlier version skips revisions, and so serves the first guess. The agent keeps 32,000 posts, not 3,200: at most 22 MB.

**What it makes worse.** A first queue that is still draining evenly as its piece ends, after 30 s at most, [is dated by its arrivals](../recording/timestamps-that-ran-fast.md), and its positions now go with those times.
With 3 s of backlog at 1.05 times real time, 700 of 700 frames have a later post. Before, 32 had, and the rest had none. Of 1,300 frames it is all, where it was 592.
That source sends just what a camera with fast timestamps does, so one rule serves both. The fix stays, since the old bug was worse: it lost 30 s of positions on every connection of such a camera, with no fault at all.
The new one takes a backlog at the start, a link with under a third to spare, and no RTSP reports. Its posts are kept with their true times, and marked `by_arrival`, and `late_ms` has what was gained.
Most of that [was mended later](a-slow-queue-had-later-positions.md).
