# A long list with holes took quadratic time

**Found by** an independent test. A clip of four hours with a hole every 2 s took 61 s of CPU, and 9 s with none.

**Cause.** `without` copied all parts for each cut, and its callers gave it one cut at a time.

**Fix.** It sorts and joins the cuts, and each part meets only those that touch it.

**Test.** `TestCuttingManyPeriodsAtOnceLeavesWhatCuttingEachDoesInLinearSpace`.

**Cost.** None.
