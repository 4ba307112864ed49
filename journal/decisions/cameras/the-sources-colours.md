# The source's colours, and 8.5 s that were a colour

**The problem.** Nothing converted or named a source's range or matrix. Colours were up to 24 levels out, greys of 12 and 243 became 0 and 255 from ffmpeg 7.1 on, and interlaced video had combs.

**The choice.** Every layer is BT.601 in the limited range, since VP8 can be nothing else. H.264 says so in its SPS. Chromium's WebCodecs takes VP8 for BT.709, so the page tells it.

| Matrix of BT.709, with ffmpeg 5.1 | CPU for a picture | Error in Y, U and V |
|---|--:|--:|
| In the scaler that shrinks 1080p | 13.6 ms | 1 level |
| **In a scaler of its own, at 720p** | 2.6 ms | 1 level |
| The same with `accurate_rnd` | 14 ms | none |

A source that names no matrix is read as BT.601, as ffmpeg does. Players that go by the size would read an HD one as BT.709. No filter sets a matrix only where there is none.

| Deinterlacer | Why not |
|---|---|
| `yadif`, `bwdif` (not run) | They wait for the next picture, even of a progressive source. Which a source is cannot be known before the filters are made |
| `estdif` | 56 ms for a picture of 720p, and 29 ms at its cheapest |
| **A vertical median, in Go** | Chosen. The flag rides in the lowest bit of the timestamp that ffmpeg prints |

**The 8.5 s.** With ffmpeg 8 and 9, `TestASourceWithNoTimestampsIsShownAtItsOwnRate` found a frame 8.49 s older than stated, and a median age of −19 ms.
That test burns a frame's number into four bands of grey, in base sixteen, and 256 frames are 8.53 s. Its MJPEG is full-range, so the greys were stretched and a digit was misread.
No frame was late. With the range converted, and nothing else changed, the oldest frame was 189 ms and the median 44 ms.

## Colours that change, and colours that only a container names

| Fault | Cause | Fix |
|---|---|---|
| Up to 25 levels off after a writer that names BT.709 gave way to one that names nothing | ffmpeg's decoder of H.264 keeps the last matrix and range that any SPS named | Every SPS that a decoder is fed names both. A new decoder would have done too, but costs a freeze, and one that is recorded would go over the change again |
| Black pictures after a change from one named matrix or range to another. The test of the first fix found this | In ffmpeg 5.1 the `colorspace` filter is not set up again correctly | A decoder that has that filter ends at such a change |
| A VP8 file that is marked as BT.709 or full range was taken for limited BT.601, and so was JPEG that is marked as BT.709 | Those decoders overwrite the container's word | We read the file's header, and `setparams` says it again |
| A file of H.265 whose container alone names BT.709 was 23 levels off, in MP4 and Matroska. An independent test found this | That decoder overwrites the container's matrix too, and so does ffmpeg's probe | The same, if the file's first header names none. A joined file, of which only some parts name theirs, still goes by its headers alone |

ffmpeg reads a file by itself, so the first fault remains in one file that was joined from parts with different headers.
[It was mended later](files-that-a-decoder-misreads.md).
