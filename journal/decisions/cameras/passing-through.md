# Pass a pilot's own video through, by default

Encoding the top layer was the largest part of a watched camera's cost, and it turned the pilot's 1080p into 720p with an SSIM of .83.
`--pass-through` existed, but was off for three reasons: some players have no H.264, a pilot cannot be asked for a keyframe, and each pilot chooses its own bitrate and keyframes.

## A player with no H.264

| Option | Why not, or why |
|---|---|
| VP8 on the lower layers, and H.264 on top | Not built. A plain player or a saved file would change codec at every change of layer, and VP8's two encoders take .28 of a core where x264's take .16 |
| A second, hidden camera in VP8 | Not built. It harms no bystander, but every rule about names, tokens, placement and edges would need a case for it |
| Start the publisher again with VP8 | Not built. A new timeline freezes everyone who is watching, for 0.4 to 0.7 s by the measurements of a change of gateway |
| **Change codec in place** | Each packet carries its codec, so a layer can change at any keyframe. The relay's Want asks for VP8, and the new encoders start 300 ms before they are given a picture |

The publisher offers VP8 first. A relay that takes one codec, as an older one or a WebSocket does, so gets what every player has.
The change back waits until nobody watches, since not every player can follow one.

## Keyframes on request

| Option | Why not, or why |
|---|---|
| The viewer steps down until the pilot's next, as `--pass-through` had it | Each lost frame is two changes of layer, and `steady` allows four in five minutes |
| Send again all since the last keyframe | It beats waiting only on a link of twice the rate |
| **The encoder bridges to the pilot's next IDR picture** | The decoder runs in any case. To relays the layer answers requests as ever, so no rule of failover changed. It is also how a pilot goes in and out of pass-through |

A bridge shows everyone on the layer 720p for a second or two. So a relay does not ask for a viewer who only climbs, and repeated requests lengthen the bridge, which ends the flicker.

## Whose keyframes can be on time

The first rule was the gateway's alone: a keyframe must cross a link that just carries the layer within the deadline. **That was not enough.** A real viewer on 6 Mbps, with a round trip of 80 ms and 2% loss, froze for 0.5 s every ten seconds or so. With an encoded layer it never froze.
The relay allowed time for a keyframe to cross, but none to repair it, and a keyframe of a hundred packets nearly always needs that.

No limit at the gateway mends this, since some link is always just on the edge, and only keyframes of four frames were safe on all. So the relay now leaves a round trip for a repair, on a passed layer and a link that loses packets, and gives the layer up for five minutes after one late keyframe that had no time to spare.
In the simulator, 25 viewers watched for 330 s on 4.6 to 10 Mbps, 10 to 85 ms one way, at 2% loss. The layer was 3.8 Mbps with a keyframe every 2 s. Its keyframes on request were as large, which a bridge's are not.

| Keyframe, in mean frames | Viewers who broke `base_flows`: before, after | `steady` | Viewers on the top layer |
|--:|--:|--:|--:|
| 6 | 1, 0 | 1, 0 | 19, 15 |
| 8, as in both clips | 5, 0 | 2, 0 | 16, 13 |
| 9.5 | 3, 1 | 1, 0 | 14, 10 |

**Real processes then showed two more faults.** On 5.5 Mbps at 2% loss a viewer was frozen for a tenth of the time, in gaps that each ended with the pilot's next keyframe.
By our reading of the code, its requests had lost their urgency, as a chronic asker's do on a layer with large keyframes. A passed layer is now exempt.
And the frames after a pilot's keyframe are large too, unlike the simulator's. So the gateway states the largest burst in place of the keyframe, and a late keyframe counts even with 80 ms to spare.
After that, three real viewers on 5.5 to 6.5 Mbps at 2% loss had at most one freeze, of 0.2 s, in their first 110 s, and two of them stepped down to the middle layer. The machine was then starved, two gateways said so, and the 160 s in all were 1.0, 1.3 and 4.1% frozen, with up to five changes of layer.
Two later runs of 300 s at 2% loss had cores to spare. On 5.5 Mbps the viewer stayed under the top layer, and never froze. On 6.5 Mbps it had the top layer for 40% of the time, froze once for 0.34 s, and stepped down for good.
So `steady` and `base_flows` held, and `right_layer` did not. One on 10 Mbps with a round trip of 100 ms had no freeze and no change in 190 s.

Through three real relays, a viewer of the passed layer had a hole of 0.53 s when its relay was killed. Going in and out of pass-through, and changing to VP8, left it gaps of under 30 ms. A viewer with no H.264 had its first picture in 0.4 s.

The cost is that such a viewer stays on the middle layer, where `right_layer` asks for the top. That is an SSIM of .80 at 15 frames a second, against an encoded top layer's .83 at 30.
To encode for everyone whenever one such viewer came was not built: it would take the others from 1.0 to .83.

## What viewers are sent

A pilot's SPS may name no colours, which browsers guess by the size, and may not say that nothing is reordered, for which a decoder may hold several frames back. Both are written into it.
SEI messages and filler are left out. Full range, other matrices, turned pictures and pixels that are not square are encoded, since players differ on them and the layers would then differ too.

A source whose display orientation came only with keyframes flipped at each: ffmpeg 5.1 turns only the H.264 picture that has the mark. It holds H.265's, and ffmpeg 9 holds both.
So the last mark is now repeated in each picture that a decoder is fed, for stills too, until another mark or a whole interval between IDR pictures with none. Recordings keep the source's bytes.
To end it at any IDR picture with none, as the standard does, failed: `h264_metadata` writes it after the slices of later keyframes, and a copy by ffmpeg moves it to the next picture.
The judge therefore looks after the slices too, or it would pass such a source unturned above turned layers. A decoder that starts on a keyframe whose mark has moved gives that one picture unturned.
`-noautorotate` also gave one orientation, but the wrong one, and would have spoiled the sources that were right.
A file is not fed to its decoder, so it still flips with 5.1. To mend that takes a probe of its first picture before each start, which was not built.

## Cores

One pilot loops `forest` by RTMP to a gateway on six cores of a busy AMD EPYC, with ffmpeg 5.1. These are single runs, one after another.

| | Base alone | All layers |
|---|--:|--:|
| `5e48cfb0` | .69 | 1.19 |
| H.264 on the lower layers, and the top passed through | .47 | .80 |
| ... and no picture scaled that no layer keeps, sockets in place of pipes, and no division for a sign | .46 | .64, and .04 for a bridge |

With both lower layers at 15 frames a second, half of the pictures go to no encoder. A third chain of filters makes 96×56 pixels of those, which is enough to prove a sharp still.
Go's scheduler took a quarter of the gateway's own time, since a pipe of 64 kB wakes each end twenty times for a picture. Larger pipes count against a limit for each user, beyond which new ones are tiny, so sockets are used.
One table for CABAC's decisions took 8% off the check of each picture's syntax.

| Runs that alternated: base alone; all layers | `5e48cfb0` | Now |
|---|---|---|
| `forest` | .66, .82, .81; 1.31, 1.48, and one that fell behind | .43, .50, .60; .72, .79, .74 |
| The same, later, with the last change below | .64, .60; 1.13, 1.17 | .47, .46; .69, .74 |
| A pilot of 8 Mbps, who is encoded | .80, .87, .86; 1.37, 1.31, 1.32 | .61, .58, .56; 1.18, 1.19, 1.17 |
| Recorded | .66, .67; 1.23, 1.27 | .46, .48; .69, .71 |
| Recorded and unwatched | .16, .17 | .17, .18 |
| Unwatched, in one run | | .07 |
| SSIM at viewers on 600 kbps, 2 Mbps and no limit | .23, .56, .83 | .49, .78 to .80, 1.0 |

The aims were two thirds and a half. On `forest`, the base layer alone takes .61 to .76 of what it did, and all layers .53 to .63. So the first is met in only some runs, and the second in none.
What is left on all layers is decoding (about .19), scaling (.08), the check of syntax (.10), x264 (.18), and copies, packets and wakings (.15).
After the first runs x264 lost its small intra blocks, which by itself took 15% off the middle layer's encoder at the same SSIM. `area` in place of `bicubic` would save .02 for .009 of SSIM, and was not taken.
