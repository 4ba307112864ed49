# The age of a source

**The problem.** Every hop after the agent holds [an upper bound](../ages/frame-age.md) on a frame's age, but the agent's own dates were guesses, and low ones.
A drone made of ffmpeg burns the time into its pictures, and a Go viewer reads it back (`go test -v -run 'TrueAge|FallsBehind' ./internal/camera`).
Medians in ms, x264 at 360p, one run of each on a busy host:

| | before: true, given | after: true, given |
|---|---|---|
| RTMP, and then 500 ms each way | 542, **51**, from about 20 s on | not shown; live again once the link is |
| RTSP from a server whose own source falls 500 ms behind | 575, **85** | not shown, across connections too |
| SRT, 500 ms asked by the caller alone | 610, **238** | not shown |
| SRT, 200 ms asked by the listener alone | 355, **189** | 312, 320 |
| RTMP with three B-frames | 257, **99** | 209, 218 |
| RTSP with three B-frames | 286, **128** | 245, 254 |
| RTMP pushed over 100 ms each way | 193, **77** | 147, 261 |
| SRT over 80 ms each way | 264, **191** | 219, 305 |
| RTSP whose reports own up to 150 ms | 266, **123** | 227, 227 |

(The host was busier for the first column.) The worst frame of any run is now given as 2 ms too young. Before, the first frames over a long link
were up to 683 ms too young, a fault that nobody had reported: the sender queued them during its handshake, and then sent them in a rush.

## Backlog or drift?

A picture's arrival less its timestamp rises for two reasons, and only their speed differs. The old clock forgot its baseline after 10 to 20 s, which forgave both.
Each option below ran for 24 virtual hours. The *swell* is a queue at a new random height, up to 250 ms, every 3 s.

| the baseline | clock 200 ppm slow | 500 ms behind, clock 200 ppm fast | healthy, with the swell |
|---|---|---|---|
| never rises | dark after 33 minutes | **shown as live** | dark 97% of the time |
| rises at the most that drift could | right | **shown as live** | right |
| follows the least offset of each 10 s, if that moved as drift could | right | right | dark 94% |
| the same, and small excesses are forgiven | right | right | dark 50% |
| the same, over 30 s | right | right | dark 91% |
| **the same, over a minute** | 23 ms too old | right | 56 ms too young, 11 too old |

Following the changes adds up exactly, whatever their noise, until one is refused as too large for drift. Each refusal of mere noise leaves an error for good,
and the errors wander. Our guess was that 10 s, or 250 pictures, must hold one that met no queue. The cure was no cleverer rule but a span long enough
for that to be true. Its price was that a step of under 72 ms was forgiven, every minute. [Bug 17](../../bugs/cameras/bug-17-a-backlog-that-creeps.md) ended that.

## Does a new connection prove anything?

No. Over a link that has grown 500 ms longer, hanging up and starting afresh gives the very wrong answer that we began with. So it proves nothing, and three things are checked:

- **The round trip** is timed in the protocol's own handshake, and counted whole. The kernel's figure would end at the nearest proxy.
- **The pace.** No picture is dated until the source has run in real time for a second. A rush after that makes it start again, with twice the time.
- **The timestamps.** If they carry on, the baseline stands, since the backlog is then upstream of the connection.

Where they start anew, [the wall clock is compared, or the connection is kept](../../bugs/cameras/bug-16-a-backlog-that-was-forgotten.md).

Hanging up is not free either: a plain ffmpeg that pushes never calls back. So one that pushes gets 30 s, one that is catching up gets longer, and one that its settings make late is left alone.

## What shows that a source keeps pace?

At first: the quickest pictures of two half seconds in a row were within 15 ms. Then a test on a busy host showed a picture 1.24 s old as 0.32 s.
We recorded the timing of 139 connections with too few cores (eleven drones and agents on 4 to 12), and 14 had been taken for live with a backlog of 45 ms to 1.75 s.
A decoder that is short of CPU runs now faster than real time and now slower, so its offsets are a random walk, and two windows' least often meet, above all at the edge between them.

What a live source has, and a walk has not, is a floor that it keeps touching and never passes. So touches are counted until they make a second of video.

| a touch is | most touches by chance, of the 30 needed, in those 139 | a live source with 30 ms of jitter takes |
|---|--:|--:|
| within 30 ms of the floor | 39 | 1 s |
| within 15 ms | 16 | 2 s, by arithmetic |
| **within 30 ms, but 15 once a picture has strayed** | 24, in 347 | 1 s |

With it none of 208 further connections was fooled, nor any of 500 walks in virtual time, against 260. It is still a matter of odds, and a noisy source is dark for longer at first.

One of those runs had no picture for a minute. Its handshake had been held up by 70 ms, which made it 329 ms old for as long as the connection lasted: too old to be shown
once it was encoded, and not old enough for the agent to hang up. The agent now goes by the age after encoding, as the sender does.

## Overhearing, not speaking

ffmpeg tells nobody the round trip, SRT's latency or RTSP's reports. Go libraries could speak all three protocols, and we read them, but built nothing on them. gosrt never corrects
for drift, so by arithmetic 100 ppm uses up 120 ms of latency in 20 minutes; and each codec would need repacking for ffmpeg. So `camera/tap` only passes bytes and listens.
It costs SRT's rendezvous mode, an RTSP camera sees the tap's address in its first requests, and it has to end a source's TLS itself.

An RTSP sender report gives two clocks. What its *RTP* clock read as it left needs no agreement with ours, and shows a delay inside the camera, so it always counts.
The wall clock of a camera that is 3 s slow looks just like a backlog of 3 s, so it counts only with `--source-clock`. Otherwise the log points it out.

x264 writes its lookahead and threads into the stream, and they matter: on four threads it hid 492 ms at `veryfast` and 1,158 ms at `medium`. They [are counted](../../bugs/cameras/bug-19-delay-known-and-not-counted.md), unless the operator says that the source is a recording: a file that is pushed with `-c copy` says the same.

## What each assumption costs if it is false

| assumption | if it is false |
|---|---|
| Timestamps are capture times, plus a constant | A server that stamps pictures as it forwards them hides any backlog before it. Nothing can see that |
| The quickest picture took no longer than the round trip, the latency, the reordering and `--source-delay` | Every age is too low by the rest: a radio, a lookahead, a queue that stood before the first picture |
| The way here may be the whole round trip | It is usually half, so ages are too high by the other half, and a source 340 ms away and back is dark |
| A clock is between 2,500 ppm fast and 1,200 slow, and keeps within 200 of its first rate | A slower one goes late. A backlog that grows as such a clock would drift is forgiven |
| A source that keeps pace for a second has no backlog left to send | On a noisy link, one that drains by 2% is shown for a few seconds before it is found out. Under 0.25% it never is |
| Timestamps that start anew, with no wall clock, after a connection that ended by itself, are live | Behind a server that restarts them for each client, a known backlog becomes an unknown one |
| Timestamps that carry on come from a clock that kept running | A source that counts frames, and lost some, is dark until it or the agent is restarted |
| The longest reordering has been seen | Until the encoder first uses all its B-frames, ages are low by a frame for each unused one |

## What failed

- **Joining restarted timestamps at the last picture's delay.** ffmpeg's MPEG-TS parser holds two pictures until more come, so each pause of the source became 110 ms of backlog, and the third made it late. They are now joined at the least recent delay.
- **Calling a source late at 400 ms.** The sender drops every frame from about 320 ms, and viewers read "starting" for ever. It is now late from 350, or as soon as the sender drops its frames for their age.
- **Timestamps from a muxer.** It holds them still when they go back. A filter prints them now.
