# A late main took the name from its spare at each move, and for a delayed viewer

Found by an independent test of [the fix for a late main](a-late-main-darkened-its-spare.md).

**How it showed.** Each drain froze the spare's viewers for 1.7 s. With one delayed viewer, live viewers stayed dark for as long as the main was late.

**The cause.** A publisher counted as withheld 1.5 s after its last video. A start on a new relay counted as video, and so did frames sent for a delayed viewer.

**The fix.** It counts from the last video that was not late, of which a new session has had none.

**The test.** `TestALateMainTakesTheNameNeitherByAMoveNorByVideoForDelayedViewers`.

**The cost.** Delayed viewers are given the spare too.
