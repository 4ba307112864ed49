# Sharp stills

**The problem.** On 500 kbps an inspector's still was 320×180, and a serial number in it could not be read. The source's frame had been in the agent, which threw it away.

**The roofline.** The base layer takes about 330 kbps of 500 on the wire. Filling 95% leaves 135 kbps of payload, which is 170 kB in 10 s, less the time to make the picture.

## What travels

| | at 1080p | |
|---|--:|---|
| the source's frames from its keyframe | up to 1.5 MB at 6 Mbps | not built: 90 s |
| JPEG | 71 kB at 41.9 dB, 52 kB at 40.0 | chosen, since every program reads it |
| WebP | 65 kB at 42.0 dB, 39 kB at 39.7 | 10 to 25% smaller, and not in every ffmpeg |

Those are of one rendered frame of the demo's scene. The agent fits the quantiser to 5 s of the slower link, which the relay tells it of.

A relay decodes nothing, so of a stock encoder it can give only a keyframe. VP8's is a WebP file once it has 20 bytes before it. Keeping whole groups for the exact frame would have cost each relay a copy of every packet, and the viewer those 90 s.

## That it is the very frame

The publisher remembers which capture each timestamp names, and the agent which unit each capture came from. That alone would trust timestamps that can repeat, and a decoder that conceals.
So the agent also keeps a CRC of each picture that it sent to the encoders, passes the frame through the same filter again, and compares. The same check finds out when one keyframe back is not enough, as in a gradual refresh, and whether a seek in a looped file has landed.

The tests burn a number into the source. In one measurement the still showed 94 and the screen 93. The script had taken two snapshots of a moving picture: in 138 more tries, the 136 with one time had one number, and the other two had two times.

## How it travels

Inside the sessions, it would have needed a reliable stream of our own on three kinds of hop, and a second way for programs. By HTTP it is one URL, any relay can pass it on, and `Range` with its digest resumes it. No relay stores it.
The price is that TCP knows nothing of the video. So each sender paces it by the video's own reports (`send/scavenge`).

Chromium on a 500 kbps link, with recorded footage and stills one after another for a minute. A stop is any time that the picture ceased to be LIVE.

| | stills | median age: before, during | stops: in 20 s before, during |
|---|---|--:|--:|
| viewer's link, not paced* | 400 kB in 17–19 s | 142, 313 ms | 0, 44 |
| viewer's link | 60 kB in 4.7–6.7 s | 121, 129 | 0, 0 |
| on a WebSocket, two runs | 4.0–11.1 s | 125, 136 | 0, 0 |
| behind a policer | 5.6–7.2 s | 111, 111 | 0, 0 |
| with 1% loss | 5.0–26 s | 123, 149 | 1, 6 in 77 s |
| camera's link, three runs | 3.3–6.6 s | 122, 130 | 0, 0 |
| behind a policer, three runs of 45 s | 4.5–9.9 s | 112, 113 | 0 in 5 s, 0 |

\* With seven other browsers on the three cores, where paced runs had 0 and 1.

With the real agent, a viewer on 1.7 Mbps kept the middle layer and one on 5 Mbps the top, as did a camera on 6.5 Mbps, through three stills each.

What was wrong at first:

- **The estimator takes the still for others' traffic**, and read a 500 kbps link as 352. The still then had no room, and took 14 s. It now tries three quarters of its earlier room for 10 s, while the queue allows.
- **Jitter excused a queue**, and a still that is too fast makes jitter. On a WebSocket with no known limit, and on crowded cores, that cost 40 stops in a minute. The excuse is now at most 15 ms, and each queue lowers the rate. These two were not measured apart, nor again on cores as crowded.
- **An uplink's estimate is low after shedding**: 436 kbps or less, and 10.5 s for each still. The rate of packet trains took its place. That cannot see a policer, which cost 7 stops in a minute, so the rate at which the video has met one bounds it.
- **A limit can be plainly wrong.** With a gateway, and both links thin, the viewer's was read as 301 kbps while 330 arrived, and stills took 60 s. Such a limit now allows 100 kbps. One run then took 6.4 to 7.1 s, with one stop of the picture, which that misreading had already made old. In another a still took over 25 s, and was not traced.
- **At a niceness of 10**, no still came in 45 s on overloaded cores. At 5, and with fewer tries of the quantiser, one did.

## What is left

At 1% loss, a minute of stills in `sim` has one of over 10 s on 3 seeds of 20, and with no loss on about one in fifty. The estimator takes the still for others' traffic, and reads the link as about 350 kbps for longer than the 10 s in which the earlier room is tried.
To go on trying it while no queue shows was not built, since a viewer's share of a site falls in the same way. `TestAStillCrossesAThinLossyLinkInTime` is expected to fail.

With the real agent, the browser and the relay all on three cores, the picture stopped briefly during 3 of 16 stills of 1080p, at an age of 338 ms. It does so there without stills too.
In ten stills that alternated with as long of none, in a smaller window, it stopped in neither, and the greatest ages were 238–320 ms against 202–308. At 4K those cores could not keep the picture moving, with or without.

Pipes, HTTP and RIST are read by ffmpeg, so the agent has no units of theirs, and their stills are of the top layer. A second output from that ffmpeg would give them, but a muxer's error would then end the live picture.
No hardware decoder was tried. If its pictures differ from software's, the checksum refuses them.
