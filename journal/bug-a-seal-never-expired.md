# A rank's seal never expired

Found by a review of the security page.

**How it showed.** By reading: a publisher could repeat a relay's word of a higher rank that had gone, and keep a camera's other publishers off it for good.

**Cause.** The seal had no time in it.

**Fix.** It has marks for this period of five minutes and the next, and two seals agree if they share one.

**Tests.** `TestASealIsGoodForFiveMinutesAndNeverForTen`.

**Cost.** Word that a publisher carries across a split has no rank between an older relay and a newer one, or between clocks over five minutes apart. A replay still works for up to ten minutes.
