# A late Go publisher was reported as not late

Found by a tester of the operator's tools.

**How it showed.** Its frames were 600 ms old, and rightly not sent. But `/api/cluster` said `late: false`, and its viewers that it was starting. So the API did of one with a round trip of 520 ms.

**The cause.** A publisher owned up to stale frames only if its program had explained their delay, and the API looked only at that.

**The fix.** It also does while its frames are written over 400 ms old, and the API counts the age at which they arrive. The tester's three cameras are now `late`, and their viewers are told.

**The cost.** None. One that does not explain itself has no `cause`, and `age_ms` is 0.

**The test.** `TestAPublisherThatIsLateAndDoesNotSayWhyIsReportedLate` and `TestACameraWhosePicturesComeTooOldIsLate` fail without it.

**A gap in that fix,** found by another tester: one that was 340 to 400 ms late sent nothing, and was not reported. It now is from 370 ms, and from 320 ms if no frame has left whole for a second. `TestAPublisherThatIsOnlyJustTooLateIsReportedLate` fails without that.
