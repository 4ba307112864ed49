# A picture is damaged until it is proved whole

**The problem.** A picture counted as whole unless a loss showed, and two refreshes were taken to mend one. Joined during a pan with no loss at all,
x265 with `intra-refresh` gave 448 garbled frames of 448, with up to 60% of the picture wrong.

**The rule now.** Any doubt begins damage. Only a keyframe ends it, or two recovery points of H.264 that say they are exact and have a whole refresh between them.
`TestNoPicturePassesForWholeThatDiffersFromTheSources` compares checksums, for seven encoders and five losses each.

## Constrained intra prediction is not exact

The plan was to trust x265's refresh with `constrained-intra=1`, which had shown no garbled frame at 32×24. At full size, after a loss of nine pictures,
this is the share of pixels that are over 32 levels out, just after the refresh that should have mended them:

| pan, in widths a frame | 0.002 | 0.01 | −0.01 | 0.03 |
|---|--:|--:|--:|--:|
| x265 `ultrafast`, constrained | 0.8% | 2.5% | 0 | **72%**, and 2.4% a refresh later |
| x265 `medium`, constrained | 0.1% | 0.1% | 0 | 0 |
| x264 `veryfast` | exact | exact | exact | exact |

So the exception went, with the code that found x265's refreshes. Such a source is dark after a join, and the log names the setting.

## What begins damage

| Change | What it gains by itself | What it costs |
|---|---|---|
| A gap in time that the pictures' numbers cannot rule out (`gaps.go`) | A loss of 15 or 16 frames of x264, whose count has four bits, and any whole picture of MPEG-2 or MPEG-4 | An encoder that pauses for so long waits for its keyframe |
| The decoder's errors, for every source (`complaints.go`) | A third cut out of an H.264 slice: 6 of 10 noticed, from none | H.265 that names pictures which it never sent is dark |
| One thread for H.264 | The same: 10 of 10, and a slice that is missing altogether | Slices are no longer decoded side by side |
| A picture waits until ffmpeg's other pipes have been read (`told.go`) | The first picture after a loss passed for whole in 2 of the test's 35 cases, and then in none | Three writes of a byte for each picture |
| RTSP's other streams are asked for (`tap/numbering.go`) | A number is missing only if no stream had it, so the guess at a server's habit is gone | The sound's bytes on the camera's link |

**A wrong guess:** that the decoder would log what it patches. With slice threads ffmpeg turns H.264's error resilience off, and then says nothing of a missing slice.
`-enable_er 1` keeps both, but ffmpeg calls it unsafe and warns of crashes. The codec is not known until ffmpeg has opened the source, so every first connection has one thread, and other codecs get more on the next.

## What is left

- With a third cut out of an H.265 slice, ffmpeg 5.1 and 9 complained 0 times of 10 on one thread. On several they did 10 times, but only because x265's wavefronts give the slice's length.
  So part of an H.265 picture that is lost where no packets are counted can still be shown. It would take a stricter decoder, or a checksum from the encoder.
- ffmpeg 9 reads some twenty packets ahead of its decoder when they come in a rush. The pictures just before a loss are then withheld too.
