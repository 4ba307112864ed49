# A stalled store kept a relay from starting

Found by an independent test of the operator's tools.

**How it showed.** `--store` was a directory on a share that had stalled. A relay that was restarted logged nothing, and served no live video 30 s later.

**Cause.** It checked that the directory was there before it listened, with no deadline.

**Fix.** After 2 s it says so, and starts. A directory that is plainly missing is still refused, since that is how a mistyped setting shows.

**Test.** `TestAStoreThatDoesNotAnswerHoldsUpNoStart`.

**Cost.** None.
