# Bug 18: RTSP's sender reports were not waited for, and later ignored

Found by the review of the camera's side.

**How it showed.** A camera that owned up to 1 s in each report was shown until the first came: 1.07 s old, given as 82 ms. With `--source-clock`, a backlog that formed after 30 s was shown, 2.1 s as 124 ms.

**The cause.** Pictures were dated as soon as the source kept pace. And the rule that reports count only for 30 s, which keeps an unknown clock's drift out, also held for a clock that was vouched for.

**The fix** (`age/reports.go`). Where reports can be overheard, the first is waited for, up to 6.5 s. A source that let that go by is not waited for on later connections.
With `--source-clock` every report counts. The most of the last 5 to 10 s stands, so the figure also falls again. A report that makes its picture older now dates it anew; it was dropped, which a drifting clock would have done to every picture.

**The cost.** An RTSP source's first picture comes up to 5.5 s later on each connection; once only, if it never reports.

**The tests.** `TestNothingIsShownBeforeASourceHasHadTimeToOwnUp` (real ffmpeg; fails without the fix), `TestAClockThatIsVouchedForIsAlwaysHeeded`, `TestNoPictureIsShownBeforeTheFirstReportCanHaveCome` and `TestAReportIsWaitedForNoLongerThanNeedBe`.
The first case, a vouched source that falls 2 s behind after 35 s, now showed 1,095 frames, the oldest 219 ms old.

**Without `--source-clock`**, a delay that was first reported after 30 s was still ignored. A report dates a picture twice, by its own arrival and by its wall clock.
A report that was held up, or a clock that was set, moves only one of the two. So a rise in both, by 100 ms more than drift of 0.25% explains, is now counted (`age/rising.go`), for the rest of the connection.
`TestADelayThatIsFirstReportedLateIsCounted` fails without that, and has the healthy sources that must lose nothing.

**A fault of that fix.** A rise that only one report showed, as when it crossed a jump in the timestamps, was counted until the connection ended. Heeding any report that says less would let one that was held up hide a real delay.
But that moves only one of the two dates, as does a clock that is set forward. So a fall in both, which three reports in a row bear out over 15 s, is given back (`age/falling.go`). It costs nothing.
`TestADelayThatIsReportedOnceIsNotCountedForGood` and `TestAReportedDelayIsCountedForAsLongAsItLasts` fail without it. The second also has what must give nothing back.

**What is left.** A delay that only reports show is unknown until the next report, or if the first takes over 6.5 s. Nothing else reveals it.
Without `--source-clock`, a later rise or fall within those limits is the same as jitter or drift.
