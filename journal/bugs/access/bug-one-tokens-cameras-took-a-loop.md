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

## Others still froze for 13 to 21 s

**Cause.** Shedding waited for 2 s of lag, since a slow host looks the same, and then went gently. It went by the packets that had been read, which on a saturated loop are a fraction, and took newcomers to cost nothing. Meanwhile the collapse dropped the viewers. The cameras then came back until they saturated it again.

**Fix.** A slow host brings no more packets, and a surge does. So a loop that has been saturated for 200 ms, with its cameras' packets a quarter above their mean, sheds half of that token's load for each 200 ms. Lost packets count, and a newcomer counts as an ordinary camera. A watched camera goes after 400 ms, unless it has a layer that can be lowered. After a second surge the token is kept 30% short of as many sessions, a margin that is gone in a minute.

| Seconds frozen of 30, on a quarter of a core, with cameras of 10 Mbps | Before | After |
|---|--:|--:|
| 170 connect at once | 12.7 | 0 in two runs |
| 170 thin ones speed up together | 16.1 | 0 to 3.6 in six |
| So do 120, each with a viewer | 6.3 | 0.9 and 2.0 |

**Wrong guesses.** That a surge could be told by what packets had lately cost: on a shared core the loop measured 20% just before it was saturated. That returning cameras could be paced by that measure: they saturated it every 3 s.

**Tests.** `TestATokensCamerasNeverPutALoopBehind`, `TestCamerasThatSpeedUpAreShedBeforeOthersFreeze`, `TestCamerasDoNotKeepSaturatingALoopThatSeemsToHaveRoom`. `TestNoCameraIsShedForWhatPasses` guards the other side.

**What is left.** A turn reads all that has come before it acts, so a sudden surge still costs one long turn. And the share that a token is sure of is a fifth of an ordinary loop, which on a quarter of a core is most of it. There, cameras that are still speeding up are shed in several steps. `TestCamerasThatSpeedUpOnAStarvedHostFreezeNobody` is expected to fail.
