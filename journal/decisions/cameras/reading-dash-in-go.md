# Reading DASH and SAMPLE-AES in Go

## The problem

After [HLS was read in Go](reading-hls-in-go.md), ffmpeg still read DASH, and HLS with SAMPLE-AES. It does not follow a packager's restart, or ask again for long enough.
Each trial below records 220 numbered pictures from ffmpeg's own packager, live, in segments of 1 s, with the real agent.

| Trial | With ffmpeg 5.1 reading | Now |
|---|---|---|
| The packager ends, and begins again a second later | 100 pictures lost, exit status 0 | None lost, status 0 |
| Two 503s for one segment | None lost in this run, but status 1 | None lost, status 0 |
| One segment always fails | 10 lost, status 1 | 10 lost, status 1 |
| VP9 in WebM, no fault | None lost, but status 1 | None lost, status 0, with two 503s too |

The restart also loses nothing with names by time, and with ffmpeg 9 as the packager: with a timeline, with none, with a list, and with low-latency DASH. Each was run once.

With Shaka Packager, live, and two 503s, the 330 recorded pictures of DASH, and of SAMPLE-AES in MPEG-TS and in MP4, decode to just the source's.
A viewer who allowed 6 s of delay got 174 to 178 pictures in 28 s, where about 270 were filmed. Plain HLS gave 161 to 173 before this change, and DASH through ffmpeg gave none.
With seven such trials at once on two cores the viewer got 57, and then nothing for 20 s. That was not traced, and the recording was whole.

## The options

| Option | Verdict |
|---|---|
| An MPD library: Eyevinn's `dash-mpd`, `zencoder/go-dash` or `unki2aut/go-mpd` | None could be installed where this was written, so none was tried |
| A follower of DASH beside that of HLS | Retries, restarts, stale copies, renditions and the schedule would all be written twice |
| **Parse the manifest with `encoding/xml`, and make a playlist of it** | Chosen. Package `dash` does no I/O, and `hls/manifest.go` joins it to the one follower |
| Hand WebM's bytes to ffmpeg | The pictures would be encoded again to be recorded, and a restart would need a new ffmpeg. A walk over the clusters, on ebml-go, is 170 lines |

## Decisions

**Numbers.** The follower needs one sequence of numbers, and DASH has none: each period may count afresh, and segments that are named by time need no number.
So a manifest's segments get the numbers that they had in the list before (`dash.Place`). Time alone cannot identify them: for a `SegmentList` ffmpeg moves the period's start along, in tenths of a second, and states only the usual length. A stated number is used where the names depend on it.

**A restart.** HLS's rules apply, and DASH has one more proof: an `availabilityStartTime` that is later than a segment which has been read. Any change of that time would not do, since a packager may correct it.

**Segments that only the clock offers.** With no timeline, the manifest never changes, and the list grows whether or not the packager lives. A camera's clock is often wrong, so the server's `Date` is used if it differs from ours by over 2 s.
After a restart, the old run's file may still have the name that is due. It is refused while its `Last-Modified` is before the new start. A segment that is due and never comes counts as lost: a dead packager and a failing server give the same 404.

**SAMPLE-AES.** ffmpeg decrypts it but cannot write it, so the tests' segments are Shaka Packager's. One of its playlists first gave garbage: with no `--hls_key_uri`, its `data:` URI has the key's ID and not the key.

## A segment that stays cut

A loss was told only if the next continuity counter proved the cut. That left out the first and the last segment, packagers that count each segment from zero, and fragmented MP4 that was cut between two fragments.

| Option | Verdict |
|---|---|
| Count every segment that is shorter than stated | A rounded length and any pause of a camera would end with status 1 |
| **Count it, unless the next segment shows that nothing is missing** | Chosen. Timestamps that go on show a rounded length, and a counter that runs on shows a pause. The message says only how much less came than was stated, which is true of a pause too |

With no next segment, a shortfall counts if it is more than any whole segment had, and the length is not nominal. What remains is [a limit](../../../docs/limits.md#a-segment-that-is-cut-or-a-camera-that-paused).

A first segment that was cut after one picture still went untold, three times over. The step between pictures is not known by then, so its verdict now waits for the next segment's second picture.
The first guess at why that failed, that the picture was held back, was wrong: the first picture's step had been counted from a timestamp of zero, which made the segment seem 1.4 s longer.

## What is left

- A delayed viewer of any list misses a third of its pictures, as above. They were skipped before the encoder, which [has since been mended](../../bugs/ages/a-backlog-that-the-next-decoder-skipped.md#segments-are-backlogs-too).
- ffmpeg still reads a list whose codec is not read here, and MP4 that is not fragmented.
- Only the first `BaseURL` is used. Periods in other documents (`xlink`) and `UTCTiming` are not read.
- A single file that breaks off is fetched again from its first byte.
