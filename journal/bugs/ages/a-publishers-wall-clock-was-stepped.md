# A step of a Go publisher's wall clock made old frames fresh, or all dark

Found by a tester of the clients.

**How it showed.** A program gave `Frame.Captured` with no monotonic reading, as any time from a driver has none. After a step of 1.9 s, frames of 2,034 ms passed for 135. After other steps a healthy camera was dark for good.

**The cause.** Such a time was counted from the wall clock as it read when the process began. That is [bug 23](bug-23-dead-picture-after-a-sleep.md), which was mended only for viewers.

**The fix.** It is counted from the wall clock as it reads now (`client/wall.go`). For 3 s after a step back, a time that the clock may have given twice is taken for the earlier.

**The cost.** Three readings of a clock for each such frame, and up to 3 s of picture at a step back.

**The tests.** `TestAPublisherTakesAWallTimeForTheSameMomentAfterAStep` fails without the fix. Also `TestATimeWithNoMonotonicReadingIsDatedTrulyAcrossAStep` and `TestOneWallTimeAlwaysGivesOneInstant`.
