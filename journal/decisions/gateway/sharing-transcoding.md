# Gateways share their transcoding

**The problem.** A pilot's connection cannot move, and a watched camera takes 0.75 cores where an unwatched one takes 0.02. So a gateway that had admitted its pilots could run out of cores
when viewers came, while the next machine stood idle. A machine that was added helped only pilots who called later, and one could be removed only when its pilots had landed.

**The design.** A `Transcoder` takes units and returns verdicts and frames. `Local` is the old decoder and encoders, moved. The link runs a `Local` on another gateway.
A `Crew` stays with the pilot, runs two transcoders during a move, and changes each layer over at a keyframe. A gateway that is alone goes through the same crew.

## Where the seam is

| Option | Why, or why not |
|---|---|
| Run each ffmpeg remotely, with its pipes over the link | Nothing else changes, but raw 720p30 is 330 Mbps each way, and the decoder's checks watch its process and its log from close by |
| Forward the pilot's stream, and let the helper publish | The helper would date pictures by its own clock and hold the camera's name. A move would be a change of publisher, which takes seconds |
| Only the encoders remote | Raw pictures again, and with pass-through the decoder is the larger half |
| **Units out, verdicts and frames back** | 4 Mbps out and 1.5 back. A passed frame comes back as its number alone |

The check of each picture's syntax runs beside the decoder, at the helper. It needs the decoder's complaints in order, and it is a seventh of the cost. The pilot's gateway still reads the headers,
and sends a frame only if that unit was in time and its picture was reported whole. When a helper is lost, the recorder is told that pictures went unread, and reads those pieces later.

A frame has no date on the link. The helper gets times as offsets, and places them on its own clock by the quickest message. That clock only decides which pictures are not worth encoding.

A still is decoded again at the pilot's gateway, and proved by the helper's checksum. The first idea was to send the helper's filter with it. That text would have gone into another machine's ffmpeg, so an index is sent.
Twelve stills were all proved, six of them with ffmpeg 9 at the helper and 5.1 at the pilot's gateway. Processors of different families were not tried.

## Trust and discovery

| Option | Why, or why not |
|---|---|
| The relays' list of gateways | Any publish token can add a row. With mutual TLS a false row would get no video, but it could still have gateways call any address |
| A certificate authority of the operator's | More set-up, and certificates that expire during a flight |
| A bearer token over TLS | Proves only one side |
| **Names from a flag, and an Ed25519 certificate derived from the gateways' secret** | The standard library does all of it. A DNS name is what Kubernetes and autoscaling groups already keep |

With `NEW,OLD`, neither "always show the first" nor "always show the last" works through both steps of a change. The caller tries each secret, and names it by SNI.

## A move

A new maker may take a layer only with a keyframe that is later than the last frame. A transcoder at home is always a little ahead of a helper, so the helper's keyframe would never be later.

| Option | Why, or why not |
|---|---|
| Stop the old one at an agreed unit | The new one's keyframe may come a picture or two later, since layers of 15 frames choose their own pictures, and a passed layer needs a whole picture first |
| **Hold the old one's frame until the new one has answered that picture, for 100 ms at most** | No frame is missing, and nothing is lost if the new one fails meanwhile |

## A failure

Heartbeats would miss a hung ffmpeg, and a timeout on frames would blame the helper for the pilot's silence. The crew counts the units that a helper owes instead.
A false alarm costs one keyframe, since the old transcoder goes on until the new one has taken over. So the alarm can be early: about 0.2 s at 30 frames a second.

The rest of the hole is the new decoder's way from the pilot's last keyframe. One thread decodes `forest` at 154 pictures a second, so a keyframe every 2 s leaves no slack, and every 8 s would take over 2 s.

| Option | Why, or why not |
|---|---|
| More threads while it catches up | ffmpeg cannot drop them afterwards, and each delays every picture by a frame. The check of syntax is one thread in any case |
| **Start the encoders while the decoder catches up** | Done, by the last transcoder's size. Its gain was not measured by itself |
| A standby for every camera | A second decoder, for pilots who do not need one |
| **A standby if there is over 1.5 s of 1080p30 between keyframes, and spare room** | See below |
| A standby at home beyond `--cores` | It would meet 1 s with one helper too, but for ever break the operator's limit |

A standby first held its cores as any camera does, and so could keep a new camera out. Now a helper reports its room with and without its standbys, and they leave when the second is negative.

A decoder of H.265 may give no picture between a loss and the next keyframe, which looked like a stall. Units after a known loss are no longer owed.

## An old fault that this found

Some holes were 1.1 s even with a keyframe every second. The first guess was the busy machine. A trace showed a new decoder that gave its first picture after a whole second, and was then not behind at all.
A decoder that joins leaves out as many pictures as it has to go through, by their serial numbers. If a new keyframe came as it started, its reader skipped there, and it left out that many new pictures instead.
A first viewer could wait as long for the same reason. The serial numbers now jump with the reader. The longest holes without a standby went from 1.08, 1.13 and 1.15 s to 1.00 s, in 18 faults.

## The result

One recorded pilot loops `forest`, which has a keyframe every 2 s. One viewer has a wide link and one has 600 kbps. Three gateways, a relay and the viewers share five cores of an AMD EPYC whose load was 50 to 240.
Each figure is the worse viewer's, in seconds. A wait is between two frames' arrivals, and a gap is between their captures. The gap can be the longer, since a passed keyframe arrives late in any case.

| The helper | Two helpers, so a standby: waits; gap | One helper, and no room for a standby: waits; gaps |
|---|---|---|
| Has no fault | .15, .15; .07 | |
| Gets SIGTERM | .14, .15; .07 | .12; .07 |
| Is upgraded | .12, .14; .07 | |
| Is killed | .15, .16; .10 | .81, .21, .18, .31, .68, .23, .65; .73, .34, .74 |
| Is paused | .18, .18; .23 | .28, .22, .97, .74, .44, .37, .34; .57, .47, .43 |
| Is cut off by a firewall | .18, .18; .23 | .37, .31, .85, .99; .90, 1.00 |
| Has its ffmpegs paused | .18, .18; .27 | |

Gaps were measured only in the later runs. At 15 frames a second, .07 is no missing frame.

- With a keyframe every 8.3 s and a standby, the waits were .18 killed, .18 paused and .14 drained.
- An H.265 pilot with B-frames by SRT, whose pictures were already 320 ms old, waited .99 when its helper was paused.
- The pilot's gateway took .12 to .14 cores, with its recording and two links. The helper that made the base layer and passed the top one took .40 to .42, and the standby .34 to .37.
- The test on real processes passed seeds 1 to 6, three at a time on five cores, and one of them with the race detector. No planned move left out a picture, and no failure more than 6 of 15 a second.
- In virtual time, 40 seeds of eight faults each passed, with four cameras whose keyframes are 1 to 8 s apart.

## Cores

A gateway alone, after this change, on six cores of a quiet AMD EPYC with ffmpeg 5.1. Three runs of each version alternated. The third pair waited two to five times as long for its host's cores as the others.

| | `5e48cfb0` | Now | Each pair's ratio | Aim |
|---|---|---|---|---|
| Base alone | .602, .629, .636 | .429, .439, .538 | .71, .70, .85 | .67 |
| All layers | 1.122, 1.140, 1.257 | .652, .616, .751 | .58, .54, .60 | .5 |
| Unwatched | .040, .037, .037 | .039, .042, .052 | | |
| Recorded and unwatched | .155, .151, .157 | .151, .156, .187 | | |
| Recorded, base alone | .607, .637, .635 | .415, .449, .546 | | |
| Recorded, all layers | 1.099, 1.161, 1.242 | .678, .638, .797 | | |
| 8 Mbps, base alone | .733, .778, .779 | .538, .576, .671 | | |
| 8 Mbps, all layers | 1.244, 1.256, 1.392 | 1.187, 1.083, 1.400 | .95, .86, 1.01 | 1 |

The guess that a quiet machine would close the gap was wrong. A profile of all layers has, of the time outside the kernel: H.264's decoder 35%, x264 27%, Go 24%, and scaling 9%. Over half of Go's part is the check of syntax.
Half the old cost needs about .08 cores less. None of these was taken:

| Way | Would save, as estimated | Why not |
|---|--:|---|
| Leave out the check of syntax | .09 | It is what finds a picture that has lost a part |
| A quicker preset of x264 for the middle layer | .05 | It spends the sharpness that the layers were changed for |
| Skip the decoder's loop filter | .03 | The error grows from picture to picture, and stills could not be proved |
| Scale by `area` | .02 | .009 of SSIM, and not enough |
| A quarter off CABAC's decisions in Go | .01 | Not enough |
