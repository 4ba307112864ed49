# State when each frame arrived

## The problem

Seven known wrong answers were of one kind. A recording gave each frame one time, and that time was a guess wherever the camera's clock was not trusted.
A source that counts its frames and pauses for 6 s brings the same bytes at the same times as one whose link has grown a queue of 6 s. We dated both alike, listed no hole, and the page said "Times are of arrival".
Each fix of the dating had moved the error to the twin of the input that it was made for.

Three statements were false for other reasons:

- An outage of 20 s that ended between keyframes was one `loss`, so the page showed a frame and a position that were up to 19 s old.
- A UDP camera that was started again counts its packets anew, which was listed as video that was lost on its way.
- The sixth hole between two keyframes was merged into a `loss`, with the whole frames about it.

## The options

| Option | What it gives | Why not |
|---|---|---|
| Tune the dating further | Nothing for twins | No rule is right of both |
| Date by arrival alone | No frame is early. In 1,200 generated flights with no timestamps, a flight's worst frame is out by 1.1 s at the median, where today's dating has 0.04 s | Bursts play jerkily, and ten tests of the dating fail |
| Give each frame an earliest and a latest time | | There is no earliest, since any source may have had a queue from its start |
| **Keep the estimate, and store the arrival beside it** | Nothing false of either twin | Chosen. A clip of new video has another checksum than the last version would give it |

The estimate is left as it was, and is tuned no further. The tests of twins keep a cap on its error.

## Where a list gets its silences

A list reads only names, which is why ten hours take 0.4 s. These were weighed by reading, and only the last was built.

| Option | Cost |
|---|---|
| Read each piece whose `late_ms` leaves room for a silence | That is every piece of a playlist or a jittery link: up to 20,000 requests for one list, and no list of pieces in an archive class |
| A mark beside each piece | Twice the objects, and the uploader, retention, backups and revocation would each have to carry it |
| A new field in the name | Relays of `5e48cfb0` refuse a name that they cannot write again, so they would list no new video until they were upgraded |
| **A field in the shape of a flaw that begins decades later** | 26 bytes, and about 7 for each silence. Older relays list the piece as before |

A name has 255 bytes, so it can run out of room. It then keeps the silences that holes lie in, drops the shortest of the rest, and says over what length its list is whole. A piece ends, with no keyframe if need be, before a hole that its name could not take with its silence.
The same field says which `loss` is only a `doubt`. Written as its own word, an older relay would take a `doubt` for a time with no frames, and refuse a still of it.

## A `source` hole lies within a silence

A hole is timed by estimates and a silence by arrivals, so they differ by the last frame's delay. The list gives `source` only to their common part.

- Up to 200 ms of the rest goes to the frame beside it. Listing that too would have given each pause over SRT two holes, and leaving it out would have made it `not known`.
- A longer rest is `skipped` if timestamps show the gap. Three tests had a late sender's gap as `source`, "the agent got no pictures", while pictures were arriving.
- With no timestamps the rest is no hole. Before, 34 of those 1,200 flights listed a hole in which frames arrived.
- Between two connections it is `not known`, since the last frames may have been filmed then.

## Where ffmpeg reads the source

A picture leaves ffmpeg after its probe, after the next picture's first bytes, or after a stopped decoder has gone on. The tape already found each packet in the stream, in order to replace a dead decoder, so it now notes when each byte came.
A picture is tied to its packet by its timestamp. Bare H.264 and H.265 are left out of that, since ffmpeg only counts their pictures, and one that is dropped would make every later bound too early. They go by the last byte that ffmpeg had been given.

Nine formats were written to a pipe picture by picture, with a pause of 2 s, under ffmpeg 5.1 and 9, with and without a kill of the decoder. No frame of those 36 flights was received before it was written, and each pause was one silence.

| Format | Received after it was written: median | Worst |
|---|--:|--:|
| Matroska, NUT, IVF, Y4M, H.264 in MPEG-TS | 1 ms | 136 ms |
| MPEG-4 with B-frames in AVI | 1 ms | 2.1 s, for those that the pause held in ffmpeg |
| Bare H.264, and MPEG-2 in MPEG-TS | 41 to 84 ms | 2.2 s, likewise |

## What it costs

A list of ten hours from a directory took 0.21 to 0.22 s with `5e48cfb0`. It takes 0.26 to 0.29 s with arrivals in the names, and 0.37 to 0.42 s for a playlist with 18,000 silences, whose JSON is 1.2 MB (three runs each, on a busy machine).

## What was wrong at first

- Arrival less SRT's latency would be a closer bound, but it rests on the two clocks not drifting. The raw moment is stored.
- Two silences that meet at one burst were taken together, which gave a hole in which frames had arrived. The test of generated flights found it.
- The silences were to be written in base 36, in which 29,416 ms reads `mp4`. A name's reader takes that for its ending.
- A camera with B-frames that was killed still had 80 ms of `loss`, for the B-frames that it never sent. A run of the real programs found it.
- Raw video in a pipe was taken for a stream whose pictures are only counted, so all that had waited for a stopped decoder had one arrival.

## Checks

Eight pairs of twins, 560 flights with no timestamps and two faults each, and 120 with timestamps, pauses, stalls and latency: each arrival is stored to 1 ms, no frame arrives in a silence, each silence over the stated length is listed, and each `source` hole lies in one
(`go test ./internal/camera/archiver -run NothingFalse -arrival-seeds 40`; `make test` flies two seeds of each kind).
