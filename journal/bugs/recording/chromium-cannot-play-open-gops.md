# Chromium cannot play a recording of open GOPs

**Found by** an independent test of the pages. A whole recording of x264 with `open-gop=1` gave "This browser cannot play this video" beyond its first GOP. Firefox played it.

**Cause.** With B-frames as references, the first P picture after a keyframe tells the decoder to forget pictures of the GOP before. One that began at that keyframe never had them.
libavcodec calls that `mmco: unref short failure`, and goes on unless it is told to be strict. `ffmpeg -err_detect explode` refuses that packet, as Chromium does. With `b-pyramid=none` Chromium plays it.

**No fix was built.**

| Way | Why not |
|---|---|
| Begin a GOP earlier | That GOP begins in the same way |
| Begin at an IDR picture | A flight has one, its first |
| Take the command out of the clip | A clip is evidence, and has the source's own bytes |
| Take it out of the page's copy | The page would have to rewrite slice headers, and to know which missing pictures that decoder makes up |

**Tests.** `TestChromiumShowsARecordingOfOpenGroupsWhoseBFramesAreReferences` is expected to fail, and `TestChromiumShowsARecordingOfOpenGroups` is its control.
