# A peer's empty record failed a search of the history

**Found by** developers, among malformed answers from peers. The request panicked, and the relay went on.

**Cause and fix.** Copying passed over a part with no spans, and a search did not. Now both do.

**Test.** `TestAPeersPartWithNoSpansIsNoViewing`.
