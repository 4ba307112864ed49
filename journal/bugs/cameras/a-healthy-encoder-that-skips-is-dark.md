# A healthy encoder that skips pictures is dark (open)

**Found by** a review of what [withholding after any gap](../../decisions/cameras/withholding-after-any-gap.md) costs.

**Cause.** Where a picture's number begins again or wraps, a skipped picture leaves the same headers and timestamps as a lost keyframe. All is then withheld until the next keyframe.

**What else could prove it.** These were reasoned through, and none was built.

| Clue | Why it proves nothing in time |
|---|---|
| The sender's counters: RTP's sequence number, or MPEG-TS's continuity counter | They cover the last hop alone. A media server that lost the keyframe numbers its own packets with no gap. `--source-lossless` is the operator's word that there is no such server |
| The decoded picture | A picture that was built on a lost keyframe decodes with no error on the picture before, which shows the same scene. Only a threshold could tell them apart, and that is a guess |
| The next keyframe's `idr_pic_id` | It comes when the darkness ends anyway |
| A keyframe on request | It would shorten the darkness, and guess nothing. But RTMP and SRT have no such request, and an encoder that skips after each keyframe would skip after that one. It is the one left to try, for RTSP cameras that heed a PLI |

**Test.** `TestAHealthyEncoderThatSkipsPicturesIsNotDark` is expected to fail. Its failures are the share of the time that is dark, for keyframes 1 to 10 s apart.
