# One token's cameras stopped everybody's video

Found by a review of the security page.

**How it showed.** One token published from the Go client, beside another camera's viewer. With a core to itself the relay carried all that one core could send: 500 thin cameras took 44% of its loop, and 60 of 10 Mbps took 26%. With a quarter of a core, which carried the viewer without a freeze, 170 of 10 Mbps darkened that viewer for good.

**Cause.** Each camera has a bound of 10,000 packets a second, and a loop reads about 240,000. A publisher was never refused for want of CPU. A saturated loop lowered and then dropped its viewers, which mends nothing when the load is what comes in.

| Option | Outcome |
|---|---|
| A fixed bound for each token | A gateway's or a fleet's one token would be cut off on a relay that has room |
| Drop its packets beyond a share | They have been read and decrypted by then, which is much of their cost, and all its cameras would break |
| **It has a share, and borrows the rest**, as with [seats](bug-one-token-filled-a-relay.md) | Chosen |

**Fix.** The share is what 64 cameras of 5 Mbps take. While a loop is saturated, the token that takes most of it loses sessions down to that, if it takes more than the viewers do. Unwatched cameras go first, and of those the dearest. Watched ones go only once lowering layers has not helped. Afterwards that token adds two cameras a second at most, and only up to 60% of the loop, until it has had room for a minute. In the same run the token was cut to 30 cameras, and the viewer's picture came back after 21 s in all.

**Test.** `TestATokenWhoseCamerasSaturateALoopGivesWayBeforeAnyViewer`.

**Cost.** Those cameras fail over, or with no other relay are down until there is room. The lab has no tokens, so no packet of it moved.

**What is left.** Others freeze until the saturation has been seen and shed, and again whenever the token's remaining cameras speed up together.
