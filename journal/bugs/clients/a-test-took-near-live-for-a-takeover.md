# A test took NEAR LIVE for another publisher's picture

**Found by** CI, once, on a host that lost a quarter of its time to the hypervisor.

**How it showed.** `TestAnUnprovedPictureThatTakesOverWhileThePageIsBusyIsNotLive` said "the badge says LIVE again". If true, a picture of unproved age had passed for live.

**The trace.** The page was held busy, as in the test. Every frame of the screen was kept, beside the worker's own record of whose frames it drew. Meanwhile the relay, the cameras and Chromium's processes were stopped at random, two at a time, for 50 to 330 ms.

| Run | What the screen showed |
|---|---|
| 14 takeovers of 8 s. In 3 of them no badge was filmed at all | Never LIVE once the second publisher's first frame had been drawn, through about 50 changes between STREAMING and NOT LIVE |
| 4 runs of 15 s with no second publisher | Twice NEAR LIVE, and within 31 ms LIVE |

**Cause.** The test was wrong. It took "in colour, and neither green nor red" for the takeover, and NEAR LIVE looks like that too. On a starved host the first publisher's picture can be NEAR LIVE, and rightly LIVE again, before the second has connected.
The first guess was that the signs' canvases reach the compositor apart, and uncover the badge for a frame. No frame showed that. The run in CI kept no pictures, so this is the cause that could be reproduced, and not one that was seen there.

**Fix.** The product is unchanged. The test now also waits for the STREAMING sign, and then forbids green for the same 2 s.

**Cost.** None.
