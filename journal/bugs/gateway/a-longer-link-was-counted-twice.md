# A pilot who called again over a longer link stayed dark

**Found by** an independent test of the fix for [forgotten lateness](a-gateway-forgot-lateness.md). After a move to a round trip of 240 ms, none of 1,400 pictures was shown. They were 157 ms old, and given as 371.

**Cause.** Timestamps that carry on keep the old baseline, so the longer way was backlog, and was in the new round trip too.

**Fix.** The rise in the round trip comes off the backlog, but never more than the least backlog that this connection has had (`age/way.go`). The age is then no less than the old round trip and the whole backlog, which is a bound by itself.

**Test.** `TestALongerLinkIsCountedOnceAndHidesNoBacklog`. On the real programs, 1,394 of 1,400, as with no earlier call.
