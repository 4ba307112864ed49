# A joined file lost its pace

**Found** by an independent test of rotation and colours, on files whose parts of 2 s differ in matrix, range or orientation. Every picture was right, but with ffmpeg 9 the pictures ended after 5 to 7 s, for good:
"the source is not running in real time". With ffmpeg 5.1, a file whose range changed fell behind instead, and was withheld after 14 s.

**Cause.** ffmpeg's `realtime` filter paced the file. ffmpeg builds its filters anew when the pictures change, and the new filter counts from its first picture.
So each change gains a picture's time, or loses the time that the building took. That was known for a change of size. ffmpeg 9 also builds anew for colours,
and since each part now states its own, files that used to play in wrong colours stopped playing.

**Fix.** The decoder's reader waits until each picture is due, by the filter's own rule: a jump or stall of over 2 s begins the count anew. The pipe holds ffmpeg back.

| Frames that a viewer got in about 20 s, of about 500, with ffmpeg 9 | `be7a0fa3` | With each part's colours | With this fix |
|---|--:|--:|--:|
| H.264 in MPEG-TS, full and limited range | 501 | 127 | 512 |
| H.264 in Matroska, three matrices | 442 | 125 | 513 |
| H.264 in MPEG-TS, one part upside down | 200 | 365 | 506 |
| VP9 in WebM, two matrices | 175 | 175 | 517 |

Each is one run. With ffmpeg 5.1, all four have over 500 now. `TestAFileWhoseSizeChangesKeepsItsPace`, which was expected to fail, passes.

**Not tried:** `-reinit_filter 0`, since the filters must be built anew for a turn; and a second pace on top of ffmpeg's, which would leave the lost time.
