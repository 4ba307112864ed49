# Reading HLS in Go

## The problem

ffmpeg read playlists, behind a proxy of ours that listened in. Public bug reports suggested three trials, and each lost video or gave a wrong answer with an exit status of 0.

| Trial | With ffmpeg reading | Now |
|---|---|---|
| Two 503s for one segment, which stays listed for 12 s | The segment is lost | Nothing is lost |
| The media sequence begins again at 0 | 14 s are lost | Nothing is lost |
| A master playlist names 80x48 before 160x96 | 80x48 is recorded | 160x96 is |

ffmpeg's pictures also had to be encoded again to be recorded, and their arrivals were only guessed at.

## The options

| Option | Verdict |
|---|---|
| Mend the answers in the proxy: ask again, renumber the list, drop variants | It keeps the second encoding and the guessed arrivals, and the proxy would hold a whole HLS client anyway |
| gohlslib's `playlist` package | Read, and not used whole. It keeps only the last `EXT-X-MAP`, and refuses a sequence number of over 31 bits (ffmpeg's `-hls_start_number_source datetime`) and a target duration of 0. Its client is built on it |
| mediacommon's `fmp4` | It needs a whole segment before the first picture, ignores the defaults in `trex`, and parses the sound's description, which may fail |
| **A follower of our own**, on `net/http`, gohlslib's parsers of values, go-mp4 and our MPEG-TS reader | Chosen |

The first answer's bytes say what a URL is. An endless answer in another format goes to ffmpeg's standard input, since `ffmpeg -listen 1` and some cameras serve only one call.
For a file, or HTTP that `net/http` refuses, ffmpeg asks again through the proxy. So it did for [DASH and SAMPLE-AES](reading-dash-in-go.md).

## Decisions

**A playlist's connection never ends.** A new one would join three segments back, and record those twice. So the follower asks again by itself, and the agent replaces only the decoder.
ffmpeg's way recorded a finished playlist again and again. It is now read once.

**A restart or an old copy?** Both make the numbers go back, and ffmpeg uses the same names again. Within the last list's numbers, the follower fetches one segment that it has had, and compares checksums.
That cannot tell a packager that plays the same film again, so a list that is wholly before the last counts as a restart once it grows, which a cached copy never does. That costs one segment of delay, and no video.
A trial with random faults, a killed decoder and a paused agent then recorded 234 pictures twice in one run of six: a cache gave a list from before the restart, which passed for a second restart.
The last list of the old sequence is now remembered for thirty segments. In ten more runs no picture was recorded twice.

**When to ask.** A client that asks once in a segment's length lets each segment wait for up to that long. The follower finds the moment by asking twenty times in the first length, and then asks just after it.
Each hit moves the next request a little earlier, so the moment is followed. In virtual time that is under 1.5 requests for each segment, with no wait over 100 ms.
The first version moved later after every miss, and a cache that now and then gave an older list pushed it a whole segment late. It now takes two misses in a row.

**Ages.** A segment was listed at some time between two requests, and the whole of that span counts toward the age. `EXT-X-PROGRAM-DATE-TIME` proves nothing unless the operator vouches for the clock, as with RTSP's reports.
Two attempts at dating failed first. The figures are seconds until a playlist of small pictures in segments of 1 s had twenty of them dated:

| Pictures are dated by | Time | Why |
|---|--:|---|
| when the decoder gives them | 27 to 50 | A burst passed for 0.9 s of pictures held in the decoder, and its decoding time for jitter |
| when their units came | 29 to 47 | Our own polling adds up to 100 ms, which fails the proof that a source keeps pace |
| **that, less our own wait** (`ingest/listing.go`) | 6.5 | |

**The recording checks a segment's pictures itself** (`archiver/proofread.go`). The live decoder's verdict comes after the whole burst, by when the piece may be finished. That reads each picture's syntax twice.

**DASH had never opened by HTTP.** ffmpeg resolved the manifest's names against the proxy's stand-in, which led every one back to the manifest. The stand-in now has as many folders as the source's path (`tap/door.go`).
Live DASH then showed a fault of ffmpeg's own: it gave 1,350 packets of which 750 differed, and they were recorded as overlapping takes. A picture with the timestamp and the pixels of an earlier one is now passed over (`repeats.go`).

**MPEG-TS and FLV over HTTP** are read as they are from a pipe, if they have H.264 or H.265. That took a dozen lines, once the agent held the answer.

**A best rendition that is dead.** At first only a 404 at the start gave way to the next best. With a 503, a 403, a refused call, an empty list, an error page, or sound alone with no `CODECS`, nothing was recorded, where ffmpeg had taken another.
A rendition that died later, stood still or had no segments was waited for without end. One rule now covers these (`choice.go`): a rendition that has brought no segment for two target durations gives way to the best whose list grows and whose newest segment is there.
The first version took one longer list for growth. After a stall of the whole packager it then stepped down for nothing, so growth must be seen at two looks. Better renditions are looked at every ten segments, or one 503 at the start would cost the whole flight its quality.

**Files that are read as they are written.** A list that ended within its last name cost that segment, which was asked for by half its name. Such a line is now left out, if the server's last list ended its own.
A segment that ends within a packet or a box is asked for once more, even if its length was stated. One that ends between two packets is [the subject of a later section](#a-segment-that-is-cut-between-two-packets).

## What it gains

Measured on three cores of a busy machine, at 720p and 30 frames a second, with `--codec h264` and one viewer who leaves at the first picture. Cores are the agent's and its children's.

| Segments of 2 s, at 3 Mbps | With ffmpeg reading | Now |
|---|--:|--:|
| Cores, recorded (three runs) | 0.52 to 0.56 | 0.37 to 0.43 |
| Cores, not recorded (one run) | 0.31 | 0.33 |
| First picture for a viewer who allows 4 s | none in 35 s | 9.2 to 10.2 s |
| A recording of about 40 s | 33 to 35 MB | 15 MB |
| Requests for the playlist in the first 35 s | 32 to 39 | 33 to 39 |

## A segment that is cut between two packets

A server that gave half of a segment, in whole packets, cost 16 pictures, and the exit status was 0. No length shows such a cut.

| Option | Verdict |
|---|---|
| Call a segment lost if it is shorter than its `EXTINF` | A camera's pause and a rounded length look the same |
| Ask for every segment twice | It doubles the traffic |
| **Ask once more if it is short, or ends within a picture** | Chosen (`ingest/seams.go`). The real programs then lose no picture. A length that was overstated with no gap after it is allowed for from then on, so rounding costs few requests. About one whole segment in 184 ends with a full packet, and is asked for twice |
| **Tell a loss if the next segment's continuity counter skips too** | Chosen for a segment that does not grow. The counter must have run on at the last seam, since many packagers count each segment from zero |

## What is left

- A segment that stayed cut went untold where nothing proved the cut. [That rule has been turned round](reading-dash-in-go.md#a-segment-that-stays-cut).
- A restart that has passed the old numbers during an outage, and whose list no longer has any segment that was read, passes for segments that were missed. They are told as lost.
- A segment that no list ever showed us, such as the last before a restart while the playlist was failing, is a hole, but the exit status does not tell of it. Two of those ten runs had one.
- A link too thin for the best rendition falls behind and loses segments. The agent does not step down.
- A segment that breaks off is fetched again from its first byte.
