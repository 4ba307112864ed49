# The page of recordings, and keyframes that are no IDR pictures

**Found by** an independent test of the clients.

**How it showed.** With intra-refresh, a link to frame 273 showed frame 288: in Firefox under the time of 273. In Chromium, 18 frames of each 30 could not be reached.

**Cause.** A browser seeks from the last sample that the file calls a keyframe, and has no picture until that refresh is complete.

**Fix** (`recordings/refresh.js`). The page strikes all but the first of them from its own copy's table, and uses only the frames after the first refresh. A clip already begins far enough back. Downloads keep their bytes.

**Test.** `TestEveryFrameOfAGradualRefreshIsReached`. The first case is now exact in both browsers.

**Cost.** Each seek decodes from the part's start, so Firefox plays such video at about five frames a second.

**Among B-frames,** an independent test of the fix still had Firefox show a later frame. Its decoder counts only reference pictures toward a refresh. The page now does too, and fetches from further back if it must: `TestFirefoxShowsTheRightFrameOfARefreshAmongBFrames`. Chromium fails on those as it does on open GOPs, and says so.
A further test found one frame in thirty still wrong on stepping back: B-frames that are shown before the first whole picture were listed (`web/test/frames.test.js`). And at a recording's start, the page now fetches on to the first whole picture.
