# One pipeline for every live source

## The problem

The agent had two pipelines. Go read RTSP, RTMP, SRT, HLS and MPEG-TS into units, and fed those to a decoder.
For every other source the decoding ffmpeg read the bytes itself, and the agent learnt what it could from three extra pipes, ffmpeg's log, and a copy of the bytes.

That second way needed a tape of the stream, a search for each packet in the tape, a way to cut each container for the next decoder, and checksums of pictures to find where the last decoder had stopped.
It needed `tee(2)` to look into a pipe and `SIGSTOP` to keep ffmpeg from swallowing a header, so four known issues began with "Off Linux". One of them lost recorded video.
Each rule on damage and age was written twice, and the two copies had drifted apart.

## Options

| | What holds the source | If an ffmpeg dies | Arrival times | Verdict |
|---|---|---|---|---|
| Keep both pipelines | the decoder, and a tape | the tape is cut and replayed | found by searching the tape | |
| One `ffmpeg -c copy` for all that Go did not read | that ffmpeg | its death needs the same tape and cuts, or loses the header for good | late by its probe of 0.5 s, and by its parser | It only moves the problem |
| libavformat in our process | the agent | the agent dies with it | exact | It needs cgo or a second program |
| **Go reads the usual containers, and `ffmpeg -c copy` the rest** | the agent | nothing is lost | exact, but for the rare containers | Chosen |

The agent already followed the lengths of eight containers, to find where one writer's stream ends. A demuxer on top of that is 30 to 150 lines for each.
So the change removes no lines on the whole: about 3,400 went, and as many came. But the new ones are parsers with no clock and no process, and are tested that way.

Files and unrecorded devices are still opened by the decoder. They never used the spying. A file is paced after decoding, looped and sought by ffmpeg, and may have edit lists, so units would gain it nothing.

## How it works

- Package `container` reads Matroska, NUT, AVI, IVF and YUV4MPEG2, and `ingest` reads bare streams and endless MP4. Their units have a `Format`.
- Package `remux` runs `ffmpeg -c copy` for any other container or codec, for a recorded device, and for a URL in which ffmpeg must seek.
  If that ffmpeg dies on a pipe, the next is given the first 64 kB and the last 16 MB, and its packets are passed over up to the last one that was had.
- The decoder is fed IVF, or NUT if the codec needs a header of its own.
- Units with a `Format` are recorded by encoding their pictures again, as before. A ledger keeps them from two keyframes back, and a decoder that follows a crash passes over the pictures that were had, by their units' numbers.

## What was tried for the output of `ffmpeg -c copy`

| | Why not |
|---|---|
| NUT | It refuses a packet with no PTS, which bare streams and MPEG-PS have. It has no tag for some codecs |
| Matroska | It holds a cluster back, and rounds to a millisecond |
| `framecrc` and `data` on two pipes | From version 7 each output has a thread, and Windows gives a child no third pipe |
| **The `tee` muxer, with both on standard output** | Chosen: one thread writes a line and then its packet |

ffmpeg holds a timestamp still when it would go back. The `setts` filter avoids that, but holds each packet until the next, which is a frame of delay. So the true one is read from the warning instead.
Without `-copytb 1`, version 5.1 rounded the timestamps of Matroska and MPEG-PS to whole frames, which would have hidden a gap.

## A wrong picture that the merger found

`TestNoPictureOfAThinnedStreamPassesForWhole` had only ever run on the second pipeline. On the first it failed: with two of every three pictures of MPEG-2 removed, a keyframe that was 30 pictures old was shown as the next keyframe.
ffmpeg chooses between a picture's PTS and the DTS of the packet that pushed it out, by which has gone backwards less often. One picture out of order had tipped that, so the old picture got the new one's time and verdict.
It could happen to MPEG-2 with B-frames by UDP, SRT or RTSP.

A bare stream has only decoding timestamps, so it met the same rule at once. The first fix fed such streams their timestamps mirrored. That did not help the thinned stream.
Now every decoder is fed serial numbers that count down. The DTS then goes backwards at every picture, so ffmpeg always takes the PTS, and each picture names its unit exactly.

## Wrong guesses

- A zero before a start code was taken to belong to the start code. In MPEG-2 it can be a slice's last byte, and the decoder then patched the picture.
- A stream that does not say when its pictures are shown was first given timestamps by its order counts. After a loss those run ahead of the count for good, and the source would seem to reorder ever more.
  Each picture now takes the earliest timestamp that is left, and no earlier than B-frames explain.
- A drained pipe waited 50 ms for more before it ended, so a writer of 30 pictures a second kept it from ever ending.

## The packages

With one pipeline, the top of `internal/camera` went from 108 files to 8, tests aside. [Its README](../../../internal/camera/README.md) has the map.
Two types had tied the files together. `Source` mixed the operator's settings with a connection's state and a decoder's arguments, and is now `source.Source`, `source.Line`, `source.Feed` and `decode.Input`.
The decoder had held what its units showed, in thirty atomic fields. Those that are left are `verify.Tracker`, which a gateway also uses with no decoder.
`dating` still reads a decoder's fields directly, and the tests of the whole agent stay in package `camera`.
