# A rank's seal never expired

Found by a review of the security page.

**How it showed.** By reading: a publisher could repeat a relay's word of a higher rank that had gone, and keep a camera's other publishers off it for good.

**Cause.** The seal had no time in it.

**Fix.** It has marks for this period of five minutes and the next, and two seals agree if they share one. An independent test then found that old and new relays refused each other's, and showed a spare across a cut. So beats now carry a revision, and the mark with no time is made and taken until every member has it.

**Tests.** `TestASealIsGoodForFiveMinutesAndNeverForTen`, `TestAnOlderRelaysSealCountsOnlyDuringAnUpgrade`, `TestARevisionCountsOnceEveryMemberHasIt`.

**Cost.** Word that a publisher carries across a split has no rank between clocks over five minutes apart. A replay still works for up to ten minutes, and for good while some member is old, or has been silent since the relay started.
