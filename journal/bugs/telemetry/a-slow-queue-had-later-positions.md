# A slow first queue had positions from after its frames were taken

**Found by** an independent check of [the fix that made it](positions-were-matched-too-soon.md).

**How it showed.** With 3 s of backlog at 1.05 times real time, 700 of 700 frames had a later post.

**Cause.** An even gain on the timestamps was always taken for a fast clock, and positions were matched by the arrivals.

**Fix** (`archiver/draining.go`). Two things tell the two apart, and frames get no position by arrival while either points to a queue:

- A queue keeps its link full, so its frames come by their sizes. Their arrivals then lie at least twice as close to a line through their bytes as to one through their timestamps.
- A queue that formed after our call kept the first frame away. If that took over 2 s, a gain may be that queue's until it has outgrown the wait.

To withhold them from every fitted piece would be safe, but a camera with fast timestamps would never have any. Frames' times are as before.

**Cost.** Such a camera has none at first if it is slow to begin: for a start of 3 s, that is 75 s at 4% fast. It has none if it all but fills its link. One that gains the wait within 30 s loses none, since its piece is still open.

**What no rule can mend.** A sender that had its backlog before the call, and paces that by its timestamps, sends just what that camera does. `TestABacklogThatItsSenderPacesGetsNothingThatWasPostedAfterIt` is expected to fail.

**Tests.** `TestABacklogThatIsStillDrainingEvenlyAsItsPieceEndsGetsNothingThatWasPostedAfterIt` and `TestABacklogFromBeforeTheCallGetsNothingThatWasPostedAfterItWhileItFillsItsLink`. `TestACameraWithFastTimestampsHasItsPostsOnceItCanBeNoBacklog` is their control.
