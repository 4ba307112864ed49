# One token's cameras stopped everybody's video

Found by a review of the security page.

**How it showed.** SHOWED

**Cause.** Each camera has a bound of 10,000 packets a second, and a loop reads about 240,000. A publisher was never refused for want of CPU. A saturated loop lowered and then dropped its viewers, which mends nothing when the load is what comes in.

| Option | Outcome |
|---|---|
| A fixed bound for each token | A gateway's or a fleet's one token would be cut off on a relay that has room |
| Drop its packets beyond a share | They have been read and decrypted by then, which is much of their cost, and all its cameras would break |
| **It has a share, and borrows the rest**, as with [seats](bug-one-token-filled-a-relay.md) | Chosen |

**Fix.** The share is what 64 cameras of 5 Mbps take. While a loop is saturated, the token that takes most of it loses sessions down to that, if it takes more than the viewers do. Unwatched cameras go first, and of those the dearest. Watched ones go only once lowering layers has not helped. Afterwards that token adds two cameras a second at most, and only up to 60% of the loop, until it has had room for a minute.

**Test.** `TestATokenWhoseCamerasSaturateALoopGivesWayBeforeAnyViewer`.

**Cost.** Those cameras fail over, or with no other relay are down until there is room. The lab has no tokens, so no packet of it moved.

**What is left.** Others freeze for the seconds that it takes to see the saturation, and again whenever the token's remaining cameras speed up together.
