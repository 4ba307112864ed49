# A store that stalled or stumbled stopped everything

**Found by:** an independent test against specifications.

**How it showed.** An answer that stopped after its headers hung uploads and clips. A 403 to HEAD stopped uploads, and one 503 failed a clip.

**Cause.** Only headers were timed, nothing was repeated, and only 404 meant a missing key.

**Fix.** Each read and write is timed, passing errors are repeated, and a piece whose HEAD is forbidden is sent.

**Tests.** `TestAnAnswerThatStallsIsGivenUpAndAskedForOnceMore`, `TestAStoresPassingErrorIsRetried`, `TestNoPieceVouchesForAnotherOrHoldsItUp`.

**Cost.** A store that answers only 503 is reported 1.5 s later.
