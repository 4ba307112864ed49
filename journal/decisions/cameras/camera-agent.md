# The camera agent

**The problem.** Real cameras give one stream, with keyframes when they please. We need three layers, a keyframe on
demand for each, and true capture times, from a binary without cgo.

**ffmpeg as children.** One decodes, and one encodes each layer. A keyframe is asked for by making the picture's timestamp
odd. With a 720p test pattern for 8 s, asking every 60 frames, each request made one keyframe:

| | kbps (asked: 300, 1200, 3500) | largest keyframe, in mean frames | mean delay from decoded to encoded |
|---|---|---|---|
| libx264, buffer of 4 frames | 288, 1141, 3111 | 3.4, 3.4, 2.9 | 15, 16, 19 ms |
| libvpx, intra rate 400% | 295, 1180, 3450 | 2.8, 1.9, 1.7 | 15, 18, 24 ms |

The buffer is 4 frames because that is the keyframe that a link which just carries its layer can bring in time.

**VP8 is the default.** It was H.264, until the quick start showed "Connecting" for ever in Debian's Firefox, which has none.
(The relay now says so too, and sends nothing.) Ten seconds of the demo's footage, which is VP8 already and may flatter libvpx:

| | 720p: CPU, PSNR | 180p |
|---|---|---|
| libx264 | 8.6 s, 44.3 dB | 2.3 s, 38.1 dB |
| libvpx, two threads, choosing its own speed | 9.5 s, 45.2 dB | 2.9 s, 38.2 dB |
| **libvpx, one thread, a fixed speed** | 3.8 s, 43.0 dB | 1.8 s, 36.2 dB |

The second row looked best, and was the default for half an hour. Side by side on a machine at a load of about 50, it skipped
over 700 pictures in 90 s and libx264 14. The third skipped none after its start. The first table on this page is of the second row.

**A still picture was once filled up to its rate**, because relays took a parked camera's small frames for what it would need.
The agent now declares its rates instead, and sends no more than the encoder makes: see [still scenes](../layers/still-scenes.md).

**A wrong guess: that a picture is fresh when it leaves the decoder.** A drone made of ffmpeg films a counter, and the
test reads it back from our top layer (`go test -v -run RealSources ./internal/camera`, medians, on a loaded machine):

| | true delay | counted at first | counted now |
|---|---|---|---|
| RTMP | 11-16 ms | 12 ms | 19 ms |
| RTSP | 45-49 ms | 12 ms | 52 ms |
| SRT | 199-202 ms | 12 ms | 205 ms |

Over SRT a frame 590 ms old would have been shown as under 400. The differences are 10 ms of decoding at most, one frame for
RTSP, and two frames and SRT's 120 ms for SRT, which fits ffmpeg's parsers ending a frame only when the next begins. So the agent
adds those. We did not try to switch the parsers off: they are what copes with odd cameras.

**Timestamps, not arrivals.** Raw video through a pipe has no timestamps, so they come through a second one. Dating by
arrival would be simpler, and would pass off as live whatever a stalled TCP connection then delivers in a rush. The
price is half a second at each start, in which pictures are thrown away while the source's clock and frame rate are learnt.

These figures held for sources on loopback, at their defaults. [The age of a source](source-age.md) has what they missed.

**What failed.** Reading that second pipe's header first: ffmpeg flushes it only with the first line, which it cannot write
until the first picture has been read.

**A looped file went dark for 20 s.** ffmpeg's `-re` paces what goes into the decoder, which on a large machine holds
back sixteen frames and lets them all go at the end of the file. That rush set the standard, so every other picture seemed
late. Files are now paced after decoding. Our own test file had 60 frames a second, at which sixteen are still in time.

**A silent caller kept the drone out.** ffmpeg listens for one caller, and its RTSP server applies no timeout to that one. For RTMP a
timeout had cut the wait to 10 s. Restarting an idle ffmpeg every so often would now and then cut off a drone in mid-handshake. So the agent
listens itself, to up to 64 callers, and starts ffmpeg for the first that speaks, which then has 20 s to send a picture.

**Not done.** Rates are fixed, since changing one restarts an encoder; a thin uplink sheds layers instead. No hardware encoders.
