# Bug 23: after a sleep, a dead picture stayed LIVE and capture times were false

Found by the review of the viewer.

**How it showed.** In a portal that loaded the player after its computer had slept, a dead picture stayed LIVE for as long as that sleep. A still saved after a sleep of 3 h was dated 3 h late. The Go client's `Frame.Captured` was early by every sleep since the process began.

**The cause.** Each turned monotonic time into wall time by an offset that was taken once: `performance.timeOrigin`, which differs between a page and its worker, and the process's own start.

**The fix.** The worker dates each frame by the wall clock as it draws it, and says for how long it moves and is live. The page ends those times by whichever of its clocks has run further, so neither a sleep nor a step back lengthens them.
A still keeps the date of its drawing. `Frame.Captured` is counted back from a fresh reading, and keeps its monotonic part.

**The cost.** One more reading of the clock for each frame in Go.

**Tests.** In Chromium, whose wall clock alone is moved: `TestAStoppedPictureIsMarkedInAPageThatSleptBeforeItLoadedThePlayer`, `TestAPictureIsLiveInAPageWhoseClockWasSetBackBeforeItLoadedThePlayer`, `TestAPictureFromBeforeASleepKeepsItsCaptureTime`. In Go, `TestAFramesCaptureTimeFollowsTheWallClock`.
