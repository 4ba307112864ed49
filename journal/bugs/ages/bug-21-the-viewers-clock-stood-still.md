# Bug 21, the viewer's half: late frames after its machine slept

Found by the review of the viewer and the review of the relay.

**How it showed.** Frames that the path had kept through a sleep of 10 s were drawn and called live. After a pause of 180 ms, a frame 510 ms old was drawn 20 s later.

**The cause.** The bound on the camera's clock is carried forward by the viewer's monotonic clock, which leaves out a sleep. The bound was then too low, and the lowest is the one that is kept. Only frames that had been dated before the sleep was noticed were aged.

**The fix.** In the page and the Go client alike:

- When the wall clock gains on the monotonic, the bound is raised by as much, or dropped if that is the deadline or more. Pongs to Pings from before then are ignored. Both clocks are read at every turn, so a sleep before the first frame counts too.
- A pause that stops both clocks shows in the relay's stamps, which are then further on than any drift explains (`internal/protocol/control/step.go`). The bound is then raised too.
- Frames that waited through such a pause come in a burst, and one soon seems to be from the future. The page then marks its picture at once, and draws no frame that was dated before. It had stayed LIVE for over 300 ms more
  (`TestAPictureIsNotLiveOnceAFrameHasShownAPauseOfBothClocks`). A camera whose clock jumps forward is marked as soon, and had stopped anyway.
- The frame that is held back was dated before the pause showed. It is now aged by what a Pong raises the bound by, and dropped when a frame is from the future, unless that is further on than a lease
  could bring, and so of another clock (`TestTheFrameInHandIsNotShownOnceAnotherHasShownAPauseOfBothClocks`, `TestTheFrameInHandIsNotShownOnceAPongHasShownAPauseOfBothClocks`).

A lead that only dips and comes back is no sleep, or a browser that rounds its clocks would never have a picture.

**The cost.** A wall clock that is set forward stops the picture until the next Pong, up to 250 ms and a round trip, and costs the Go client a keyframe. No pinned scenario that we compared changed.

**Tests.** `TestFramesThatWereSentDuringASleepAreNotDrawn`, `TestAShortSleepDoesNotMakeLaterFramesSeemYounger`, `TestNorDoesAPauseThatOnlyTheRelaysClockShows`, `TestThePictureGoesOnAfterAStepOfTheWallClock`, `TestWhatCountsAsASleep`, `TestAViewerNoticesASleepInWhichItHadNoFrame`.

**What is left.** If both clocks stop, what the viewer sees until a frame is from the future, or its next Ping is answered, is exactly what it would have seen with no pause, so frames that waited pass for new: those that were on their way, and 30 ms more. The page's picture from before the pause stays LIVE too, for up to 250 ms. Holding every frame for a round trip would only move the pause, to just after that Pong had left.
`TestFramesThatWereSentDuringAPauseOfBothClocksAreNotDrawn` shows it, and is expected to fail. Such a pause is also missed if [the link's jitter hides it](bug-42-a-relays-clock-stands-still.md#a-pause-that-is-shorter-than-the-round-trip), or if the viewer changes relay just then.
In that last case, one that is 30 ms longer than the frames' age still shows, in frames from the future.
