# Stills and clips of intra-refresh video with many slices were garbled

**Found by** an independent test of `e0295162`, on the real programs.

**How it showed.** H.264 with intra-refresh and 60 slices a picture was recorded whole. `recording still` gave a mostly grey picture, and a clip began too late to be whole at its `--from`. Both exited with 0.

**The cause.** mediacommon's parsers refuse a picture of over 50 NAL units, and `refreshOf` took that error for "no gradual refresh". `resetsDecoder` likewise took any such keyframe for an IDR picture, and a stock encoder's still had a size of 0x0.

**The fix.** Package `nal` splits a picture with no such bound, for all three and for `watch --save`, which had its own copy.

**The test.** `TestAGradualRefreshIsKnownHoweverManySlicesItHas`. The fix costs nothing, and mends recordings that are already stored.
