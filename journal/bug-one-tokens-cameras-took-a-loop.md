# One token's cameras stopped everybody's video

Found by a review of the security page.

**How it showed.** One token published from the Go client, beside another camera's viewer. With a core to itself the relay carried all that one core could send: 500 thin cameras took 44% of its loop, and 60 of 10 Mbps took 26%. With a quarter of a core, which carried the viewer without a freeze, 170 of 10 Mbps darkened that viewer for good.

**Cause.** Each camera has a bound of 10,000 packets a second, and a loop reads about 240,000. A publisher was never refused for want of CPU. A saturated loop lowered and then dropped its viewers, which mends nothing when the load is what comes in.

| Option | Outcome |
|---|---|
| A fixed bound for each token | A gateway's or a fleet's one token would be cut off on a relay that has room |
| Drop its packets beyond a share | They have been read and decrypted by then, which is much of their cost, and all its cameras would break |
| **It has a share, and borrows the rest**, as with [seats](bug-one-token-filled-a-relay.md) | Chosen |

**Fix.** The share is what 64 cameras of 5 Mbps take. While a loop is saturated, the token that takes most of it loses sessions down to that, if it takes more than the viewers do. Unwatched cameras go first, and of those the dearest. Watched ones go only once lowering layers has not helped. They come back as there is room. In the same run the token was cut to 30 cameras, and the viewer's picture came back after 21 s in all.

**A fault of the fix,** found by an independent test of it. A host took a relay's CPU for 8 s, and 138 of 420 thin cameras were put out just after it was back. They returned at two a second, and not at all above 60% of the loop. A relay cannot tell such a host from too many cameras. So it now sheds only while it is still stalling, and paces their return by what they cost: a quarter of the room that is left each second, up to 70% of the loop for 15 s, and then 85%.

**Tests.** `TestCamerasThatWereShedWhileAHostTookTheCPUAreSoonBack`, `TestATokenWhoseCamerasSaturateALoopGivesWayBeforeAnyViewer`.

**Cost.** Those cameras fail over, or with no other relay are down until there is room. The lab has no tokens, so no packet of it moved.

**What is left.** Others freeze until the saturation has been seen and shed, and again whenever the token's remaining cameras speed up together.
