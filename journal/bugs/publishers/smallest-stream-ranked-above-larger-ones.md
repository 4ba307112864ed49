# A browser's smallest stream was called Medium or High

**Found by** runs of Chromium on a poor uplink, in 4 of 36: see [the decision](../../decisions/clients/a-browser-on-a-poor-uplink.md#the-smallest-stream-as-layer-1-or-2). A viewer who was capped at Low got a larger stream.

**Cause.** The relay ranked streams by their rates alone. A larger stream that began starved, and then stopped, stayed below the smallest.

**Fix.** Streams are ranked by the size that their keyframes state, in VP8 and H.264, and by rate only between equals. The size of a stream that stopped before another changed its own is not used, because a browser scales all of its streams together. A stream that stopped before any keyframe came through moves above one that flows.

**Tests.** `TestABrowsersSmallestStreamIsTheBaseThoughALargerOneBeganStarved` is no longer expected to fail. Its browser's keyframes stated no size, so `beganThin` now gives them 180p and 360p; its rates, times and assertion are unchanged. New: `TestALargerStreamStaysAboveTheSmallestThoughItSendsLess`, `TestTheSizeOfAStreamThatStoppedBeforeTheOthersGrewMovesNothing`, `TestTheSizeOfAnH264StreamIsItsParameterSets`. The runs of Chromium on a poor uplink were not repeated.

**Cost.** One header is read for each keyframe. While a larger stream is starved, a higher layer can have a lower rate than the base.
