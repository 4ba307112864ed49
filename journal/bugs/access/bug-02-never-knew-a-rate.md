# Bug 2: a feed that never knew a rate crashed the relay

Found by the security review.

**How it showed.** A viewer whose delay wobbles by 25 ms ended the process, if its camera stated no rate, or if it held its first report until the camera paused. A watch token was enough.

**The cause.** Every report adds to a member's history of delays, but only a decision on a live layer tells it what the layers need. Correlation took a lively history, and looked up the lowest live layer when there was none.

**The fix.** Correlation leaves such a member out, and `narrow` has an answer for it. A group's sums count only members that are receiving a live layer, and the other lookups follow a decision.

**The cost.** None.

**Tests.** `TestAMemberThatHasNeverKnownARateIsLikeNoOther`; `TestAViewerWhoseFeedHasNeverKnownARateHarmsNobody` on real sockets; and `TestHostilePeers/cameras/2`.
