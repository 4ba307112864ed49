# The gateway: many pilots, and decoding only what is watched

**The problem.** Most drones can only push RTMP. Each needed a port, five processes, 1.1 to 1.2 cores and 160 MB, watched or not: 60 cores for fifty.
The aims were 3 cores and 1 GB for fifty unwatched, a first picture in 2 s, and 0.6 cores for one that is watched on three layers.

All figures are from four shared threads of a busy AMD EPYC, with ffmpeg 5.1. The source is a pan over a noisy fractal, 1080p30 H.264 High at 4 Mbps, pushed with `-re -c copy`.
Pilots, three relays and viewers ran on the same four. The same work varied by a fifth from run to run.

## Date units, not pictures

The agent dates a picture as it leaves the decoder, and shows a source only after it has kept pace for a second.

| Option | Why not, or why |
|---|---|
| Start the agent's pipeline for the first viewer | Not built. It waits for a keyframe, and then the second of proof. Worse, a source that fell behind while nobody watched would pass for fresh |
| Keep a decoder, and feed it only keyframes | Not built. Fifty decoders would take some 2 GB |
| **Date each unit as it comes, and keep those since the last keyframe** | The same dater, given decoding timestamps. The decoder becomes a worker that can be started, killed or outrun, and a picture looks its date up by its timestamp |

The kept units are also the decoder's queue. One that is over 400 ms behind goes on from the newest keyframe, so the stream never waits for it. The check of each picture's syntax runs only with the decoder.

| Fifty unwatched | Cores | MB, before and after sharp stills were added | First pictures, in s |
|---|---|---|---|
| RTMP | 0.58 to 0.68 | 100; 146 | 0.4 to 1.5, in ten |
| SRT | 1.03 to 1.20 | 94; 142 | 0.6 to 1.4 in eight of ten. Two had none in 2.5 s |

In those two the decoder could not catch up. Fifty SRT pilots and the relays took 1.4 cores of the same four, which with a watched camera leaves next to none; that is the likely cause, and was not proved.
In two runs of four, one SRT pilot of the fifty was also withheld for a while as not keeping pace.

**Catching up.** At first every kept picture was scaled and piped out. A `select` filter now drops them as they are decoded. Three tries each, in ms:

| Pictures between keyframes | 30 | 60 | 120 | 250 |
|---|---|---|---|---|
| all scaled | 556, 854, 1018 | 859, 1281, 825 | 1233, 1963, 1366 | 2507, over 3000, 2467 |
| **dropped** | 447, 462, 624 | 405, 760, 859 | 714, 933, 1358 | 1240, 2011, 2239 |

## The top layer: encoded, or passed through

ffmpeg alone, as fast as it goes, needs these cores: decoding 0.19; scaling and colours 0.15; VP8 at 180p, 360p and 720p 0.04, 0.09 and 0.24. Our check of the syntax takes 0.11.
That is 0.82 before any pipe or packet, so **0.6 is out of reach with three encoders** on such cores.

| Three layers, taken in turns | Cores | Of which ours, the decoder, the encoders |
|---|---|---|
| The agent before it checked syntax or converted colours | 1.24, 1.11, 1.10 | 0.23, 0.35, 0.53 |
| Encoded, VP8 | 1.23, 1.17, 1.15 | 0.32, 0.38, 0.46 |
| Encoded, H.264 | 1.41 | 0.34, 0.40, 0.67 |
| Passed through, as first built | 0.76 | 0.25, 0.31, 0.19 |
| With area scaling to 360p (0.04), and x264 `superfast` on one thread (0.08) | 0.65, 0.58, 0.64 | 0.24, 0.28, 0.11 |

At 360p those two cost 0.12 and 0.02 dB. At 720p area scaling cost 0.3 dB for a gain within the noise, so it is not used there.

| What viewers got, with a keyframe every 2 s | Encoded | Passed through |
|---|---|---|
| 10 Mbps, 80 ms, 1% loss, and 2 Mbps for 2 s in 10: frames a second, in three viewers | 28.1, 28.8, 28.9 | 28.6, 28.9, 28.7 |
| Their kbps | 1057, 723, 1395 | 1229, 1318, 1489 |
| Chromium's freeze when the gateway is killed (a keyframe every second) | 1.5, 1.5 s | 2.3 s |

**A wrong guess** was that passing through would freeze viewers on such a link. They step down to an encoded layer, which has keyframes on request.

**Encoding is still the default.** All layers must share a codec, so passing through means H.264, which some browsers lack. And the top layer's rate and keyframes are then each pilot's choice, while the gateway must declare one rate before it has seen any.
Where the operator sets the drones, `--pass-through` halves the cost and gives 1080p.

**Halving pictures before the lower layers' pipes** seemed to gain nothing against the older agent, and was taken out. The total rose to 1.29 and 1.21, beside 1.05 and 1.02 for that agent. So it gains about 0.1, which the newer checks had hidden, and it went back in.

## Layers on demand in the agent

An unwanted layer's encoder stays alive and is not fed, which costs no CPU. Unwatched, the agent takes 0.63 to 0.67 cores, against 1.20 to 1.28.
First pictures came in 193, 170 and 42 ms, and the top layer in 1.7, 1.6 and 0.9 s. With `--all-layers` they were 88, 57 and 189 ms, and 1.0, 1.0 and 2.6 s. Three tries show no difference, and could not show a small one.

## Large pictures

Slice threads do nothing for a stream of one slice, and hide H.264's errors. Frame threads cost a frame's delay each, so there is one for each 1.5 times 1080p30, by the stream's own header.
4K H.264 at 30 frames and H.265 at 25 then played whole at a gateway, 210 to 330 ms old, on 2.5 and 2.2 cores. Hardware encoders were left out: few have VP8, and there was no GPU on which to bound their keyframes.
Hardware decoding was at first on wherever ffmpeg found a device. It is now a choice: no GPU has been tried, and the decoder's own complaints, which hardware seldom makes, are one of the signs by which a damaged picture is held back.

## Room

Reserving all three layers' cores at the first viewer, and keeping them for 3 s after the last, left four of five first viewers dark on three cores with fifty pilots.
Cores are now reserved for each wanted layer, and given back after half a second. With 0.025 planned for each SRT stream, a second base layer still just failed to fit, and four of five were dark again; 0.022 is what they take.
The plan is by estimate, since a measurement comes only after the harm. Busy decoders are the check on it.

## Faults, with thirty pilots

One was watched in Chromium. A gateway that was paused for 2 s cost 2.8 s. One that was killed cost 3.3 s, which includes starting thirty ffmpegs again, and all thirty were listed afterwards.
A killed relay cost 0.35 s. The oldest frame shown was given as 364 ms old.

## Keys

| Option | Why not, or why |
|---|---|
| A token | 300 characters |
| A list at each gateway | Shared state |
| The gateway signs a token for each pilot | Relays could revoke by name, but a machine that parses strangers' video could then make any token |
| **A name, an expiry and a serial, with 60 bits of HMAC** | 21 characters after the name. The part before the HMAC is a public ID, which a list of revocations can name |

Since the gateway can work a key out from its ID, SRT can send the ID and use the key as its passphrase.
Guesses are slowed by address and camera together: by address alone, one controller that redials with a typo would lock out a van, or a carrier's NAT.
