# Reading MJPEG over HTTP in Go

## The problem

ffmpeg read multipart MJPEG, and that had three costs.

- Its probe held the first pictures, so five that came over 5 s were recorded as if they had come together.
- It saw a part with no length end only when the next began, so such a camera was dark below three pictures a second.
- It ignored `X-Timestamp`, with which many cameras would show their own backlog.

## The options

| Option | Verdict |
|---|---|
| `mime/multipart` | It ends a part only at the next boundary, and needs the boundary that the header declares. ffmpeg needs no such header, so cameras that work today would stop |
| **A reader that looks for JPEG's own start**, and ends a picture by its length or its last marker | Chosen. It also reads bare JPEGs in a row |

## Decisions

**Timestamps.** `X-Timestamp` has no standard. It is used only with `--source-clock`, only if it is seconds with a fraction, and if the first two pictures' values move on by no more than the time between them and 10 s.
A constant, or milliseconds, would otherwise darken a camera that works without them. A value from before 2001 is taken for a clock that counts from its own start, and states no date.
With no timestamps, a unit is stamped with its arrival, and the live picture is counted as before.

**A clock that nobody vouches for.** At first the header served as the timestamps without the flag too. Three servers that had worked while ffmpeg ignored it then failed, at ten pictures a second for 17 s.

| `X-Timestamp` | Used without the flag |
|---|---|
| Runs at a tenth of the true rate | Dark, and recorded up to 15 s early |
| Runs at ten times the true rate | Dark, and recorded up to 27 s early |
| Has fractions with no leading zeros | Holes of 2.2 s in all, though no picture was missing |

| Option | Verdict |
|---|---|
| Check more of the first pictures | It finds a factor of ten. But a clock that is 1% slow passes, and darkens the camera within a minute |
| Give the header up once it stops fitting the arrivals | A slow clock and a growing backlog bring the same bytes at the same times. So this gives it up just when it would be of use, and the frames before are misdated already |
| **Read it only with `--source-clock`** | Chosen: no header can then do harm. An honest server loses the earlier first picture of the table below, and its backlog shows only by the count of its pictures, as it did before |

**Headers that are wrong.** A `Content-Length` 100 bytes too long swallowed every second picture, with no word and an exit status of 0, and one too short garbled them all. The markers are now followed within the stated length too, and the length stands unless the part is seen to end elsewhere.
A JPEG that was called `text/plain` was dropped in silence, though no text begins as a JPEG does. An `X-Timestamp` that stopped made the camera dark, and dated its pictures 11 s early after 11 s: only the same bytes are now taken for the same picture.

**The recording is still H.264.** The first version kept the JPEGs, as by RTSP. That took half the CPU, but 3.6 times the disk, and the recordings page could no longer play such a camera.

| Option | Verdict |
|---|---|
| Keep the JPEGs, and teach the page to show them | It mends the page, but not the disk or the upload |
| Encode the live decoder's pictures, as before | That decoder now skips to the newest picture when it dies or falls behind, which would cost the recording frames |
| **An ffmpeg of its own, between the units and the recorder** (`transcoder.go`) | Chosen. Each frame keeps its unit's arrival and timestamp. Each JPEG is decoded twice |

## What it gains

Measured on three cores of a busy machine, at 720p and 30 frames a second, with `--codec h264` and one viewer who leaves at the first picture. Cores are the agent's and its children's.

| | With ffmpeg reading | Now |
|---|--:|--:|
| Cores, recorded, with no viewer (three runs) | 1.06 to 1.28 | 0.94 to 1.03 |
| Cores, recorded as JPEGs, which was given up (three runs) | 1.23 to 1.48 | 0.56 to 0.61 |
| Cores, not recorded (two runs) | 0.79 to 0.91 | 0.52 to 0.55 |
| First picture (four runs) | 4.2 to 4.9 s | 4.1 to 4.4 s |
| First picture, while `X-Timestamp` was used without the flag (one run) | 4.6 s | 1.6 s |
| A recording of 35 s as JPEGs | 14 MB, in H.264 | 50 MB |

Unrecorded, the agent no longer needs the top layer encoded for stills.
