# Renew forgot a good token

Found by an independent test of the clients.

**How it showed.** While its relay was down, a viewer was given a good token and then a bad one. The first of all expired, and the viewer stopped for good.

**The cause.** The client kept the newest token and the last that a relay had taken, and none between.

**The fix.** Each is kept until a relay has taken a later one. An offer tries them from the newest.

**The test.** `TestAGoodTokenThatNoRelayHasSeenOutlastsBadOnes`.

**The cost.** An offer that is denied is made up to eight times. Past eight tokens, one that was refused goes first, and then the oldest that no relay has judged.
