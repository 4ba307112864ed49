# Reading cameras with libraries

**The problem.** ffmpeg spoke each protocol, and the agent stood between it and the source to learn what it hid. It renumbered RTP so that a loss would be logged, wrapped SRT's keys anew,
and rewrote RTMP's commands. Even so, H.264 in plain RTP, RTSP with no TCP and H.265 by RTMP were dark. ffmpeg's parsers held one frame of RTSP and two of MPEG-TS, and nothing had the source's own pictures to record.

**Now** `camera/ingest` yields access units, and ffmpeg decodes them from IVF on its standard input. ffmpeg still reads files, devices, pipes, HTTP, RIST, and whatever is neither MPEG-TS nor RTP on a link that we hold.

## What it gained

A recording at 30 frames a second (4 Mbps at 720p, 6.5 at 1080p, a keyframe a second) was sent on time to the real agent, and watched through a relay on the same busy machine.
Each cell is before, then after. They are single runs, made alternately, with 120 frames each.

| | first picture, s | median age, ms | cores, agent and decoder |
|---|---|---|---|
| RTMP, pushed, 720p | 1.67, 1.34 | 53, 53 | 0.43, 0.44 |
| RTSP, pulled, 720p | 2.06, 1.39 | 87, 57 | 0.39, 0.42 |
| RTSP, pushed, 720p | 1.46, 1.40 | 88, 52 | 0.41, 0.39 |
| SRT, pushed, 720p | 1.93, 1.46 | 242, 180 | 0.48, 0.49 |
| MPEG-TS over UDP, 720p | 1.82, 1.34 | 120, 53 | 0.42, 0.41 |
| RTMP, pushed, 1080p | 1.82, 1.51 | 61, 59 | 0.62, 0.67 |
| RTSP, pulled, 1080p | 2.12, 1.45 | 96, 63 | 0.65, 0.66 |
| RTSP, pushed, 1080p | 1.76, 1.52 | 93, 57 | 0.63, 0.61 |
| SRT, pushed, 1080p | 2.06, 1.51 | 247, 181 | 0.66, 0.59 |
| MPEG-TS over UDP, 1080p | 2.01, 1.44 | 125, 59 | 0.63, 0.68 |

The encoders take another half a core either way. So it saves no CPU, and the differences there are no larger than those between the encoders' own runs.

- One frame of RTSP and of MPEG-TS comes from IVF, which gives each picture's length.
- The other frame of MPEG-TS comes from ending a picture at the padding of its last packet.
- The first picture no longer waits for ffmpeg's probe. What is left is the second for which a source must keep pace, and the start of ffmpeg.
- A pulled camera gains most, since the grey pictures before its keyframe are now decoded, and count toward that second. They are never sent.

## Which part of each library

The first plan was each library's top layer. Reading them ruled out four.

| | used | not used, and why |
|---|---|---|
| gortsplib | The client; SDP, headers and framing; the payload formats | The server, which knows a source's datagrams by the address and port that it named, so that one behind a NAT is dropped |
| gortmplib | The server's side up to `publish`; handshake, chunks and AMF | The reader, which looks for tracks for two seconds, and fails on Nellymoser sound or Sorenson video. The client, which answers Adobe's challenge as "myuser", in 1.0.7 too |
| gosrt | All of it | |
| mediacommon | The codecs' headers; astits, on which it is built, for the tables of MPEG-TS | Its reader of MPEG-TS, which tells of no skipped count, reads the tables once, and ends a picture only when the next begins |

gortsplib refuses a whole SDP for one bad line about its sound, and JPEG with restart markers. Both are mended before it sees them.

## What it cost

- gosrt refuses a peer of version 1.3 or 1.4.0, or one with `tlpktdrop` or `nakreport` off. libsrt took those.
- H.263 and other rare codecs by RTSP, RTMP or MPEG-TS are refused by name.
- MPEG-TS must begin a PES packet with each picture. Broadcast multiplexers need not.

## Wrong guesses

- **That SRT's clock is set by the handshake,** as libsrt's is. gosrt sets it by the first data packet, and does not say when one arrived. So its count of packets is read every 5 ms for 30 s, which gives how long they are held.
- **That a picture could be known by its number,** put in place of its timestamp. With B-frames ffmpeg would take such timestamps for faulty, and use its own. The source's are kept, and [each has its verdict](../../bugs/cameras/which-picture-a-complaint-is-about.md).
- **That ffmpeg gives a picture its own timestamp back.** Once a loss has put a picture of a stream with B-frames out of order, it stamps all by decoding timestamps, and a damaged one took a whole one's verdict. Random losses against checksums showed it.
  So its probe is given only a blank packet, and learns of no B-frames. And a loss also spoils the pictures that the decoder holds just then, which covers MPEG-4 and the sources that ffmpeg reads.
- **That `corrupt decoded frame` comes in time.** The B-frames that are built on a cut picture come out before it. Heeding the decoder's errors too mended MPEG-2, and left one run in 32 of MPEG-4. `concealing`, which is logged only as information, comes in time for both.
- **That what has gone into the pipe is in the decoder.** After a cache's burst, a second of queue was blamed on B-frames. What the decoder holds is now sampled only while it keeps pace.
- **That a queue can be closed when its connection ends.** RTSP over UDP has other writers. The race detector found it.
