# Sources with no timestamps were misdated in bursts

**Found by** an independent test of sources.

| On the real programs, for 45 s | Worst frame before | Now |
|---|---|---|
| Bare H.264 in blocks of 4 KiB | 4.6 s early | 0.2 s |
| The same, with a pause of 3 s | 550 frames 3 s early, and no hole | The hole, and only the 15 frames in the sender's buffer are late |
| MJPEG once a second | 7.5 s early | 0.03 s |
| A stall of 3 s, with 100 ms of jitter | 1.8 s late, with a false hole | 0.2 s |
| An early pause at 90 frames a second | 2.5 s early | 0.02 s |

**Cause.** The agent looked at 0.4 s of frames. If they came quickly, it counted them at its last guess of the rate, and a frame could later be moved only earlier. Bursts always come quickly, so a wrong guess was never drawn back.

**Fix.** That count is gone. Before each write the recorder dates its open piece afresh, from the arrivals alone:

1. A silence is filled by the frames that made up for it, at the pace of those around it (`archiver/silences.go`). Each burst is tied to its own end, so no error grows.
2. Frames that then still fall behind a steady pace, and catch up with it, queued for a thin link (`taken.go`, `paces.go`).

Seeded flights at 5 to 90 frames a second, a hundred of each kind, on seeds that were not worked on. The old code was given the true rate, which flatters it. Of all 3,000, 1,091 were wrong, and 267 are.

| Flights with a wrong count of holes, or a frame out by over 0.1 s and the link's own blur | Before | Now |
|---|--:|--:|
| Bursts; blocks; jitter | 19 of 300 | 0 |
| A pause with one of those | 206 of 300 | 10 |
| A thin link, with and without jitter | 52 of 200 | 8 |
| A rate that wanders, or skips frames, in blocks | 155 of 200 | 13 |
| A rate that halves, in blocks | 100, by up to 19 s | 71, by up to 2.4 s |
| Two stalls | 1 | 5 |
| A stall among blocks | 13, by up to 1.7 s | 46, by up to 5.6 s |

**What failed.** The first design put every frame on the longest straight line beneath the arrivals. It suited steady cameras, and misdated 97 in 100 whose rate wandered. To leave rushes out of a connection's first pace misdated cameras of 90 frames a second.

**Faults of the fix.** An independent test of it found the first three.

| Fault | Mend | Test |
|---|---|---|
| A camera that came back from a pause over three times as fast passed for a queue | Catching up ends where the silence is made up for | `TestACameraThatComesBackFasterFromAPauseHadNoQueue` |
| Snatches of video passed for bursts | Frames that come at a camera's pace are none | `TestSnatchesOfVideoAtAConnectionsStartAreNoBursts` |
| Many pauses filled a piece's name, and were listed as one `loss` | A keyframe follows a second's silence | `TestASourceWithNoTimestampsGoesOnFromAKeyframeAfterAPause` |
| A piece went back in time if it was played alone | Frames are written in order, and then revised | `TestAPieceWhoseFramesWereDatedAgainPlaysThemInOrderByItself` |
| A very quick rush overlapped the piece before | Its offset is fixed | `TestAnyArrivalsGiveFramesTimesInOrderAndNoLaterThanTheyCame` |

**Cost.** The last piece is finished after 14 s of silence, not 4. Stalls among blocks are worse, as above, and so are two of the cases below.

**Tests.** `TestFramesWithNoTimestampsHaveTheirTimesAndOnlyTheirTrueHoles`, and those of `camera/counted_clip_test.go`.

## What is left

| Case | Expected to fail |
|---|---|
| A pause or a change of rate within a stall or a burst | `TestFramesWithNoTimestampsHaveTheirTimesWhenOneFaultHidesAnother` |
| A connection that opens behind, stalls, and ends before it has caught up: 2.3 s out, for 1.4 | `TestQuickRushesAreNoPartOfTheRateThoughTheConnectionEndsInOne`, `TestSuchRushesAreNoPartOfTheRateThoughTheConnectionEndsInOne` |
| An opening backlog that drains at a camera's rate: 3.0 s late, for 2.6 | `TestSuchABacklogKeepsItsTimesThoughItsStreamStatesNoRate` |
| A stall that drains under a ninth faster than the camera. A camera's own rate wanders as much, and its pauses would be hidden | `TestAStallThatDrainsVerySlowlyIsNoPause` |
| Over five holes in a piece before a keyframe can end it, from any source | `TestManyPausesBetweenTwoKeyframesAreEachListed` |
| The first pictures of a slow source, which ffmpeg's probe seems to hold. No fix was tried | `TestTheFirstPicturesOfASlowSourceWithNoTimestampsKeepTheirArrivals` |
