# A delayed picture

## The problem

Past 400 ms there was no picture, and nobody could choose otherwise. A viewer or a camera at a round trip of 600 ms, SRT at a latency of 500 ms, and a
declared radio of 1 s were all dark. A pilot whose 8 Mbps dipped to 2 for 5 s in every 20 was stopped 30% of the time. The aim was 99% moving for each, at no cost to live viewers.

## Ways to do it

Only the last was built. The others were turned down on paper.

| Way | Why not |
|---|---|
| HLS beside WebRTC | A second path, with no bound on age, no failover and no layers. It still needs the late frames to reach the relay |
| A second stream from the camera | It doubles a thin uplink, which live viewers share |
| Telling a delayed viewer a slower clock | Every age would be false, and a timely frame would seem to come from the future |
| The same pipeline, with a grace past the deadline | Chosen |

## The design

A viewer's own feed and gate simply go by its deadline. The hard part is the hops that it shares. Each layer is one ordered stream, so an old frame that is
kept, or a hole that is waited for, holds up the live frames behind it. A sender therefore gives the grace only while frames come to it too old for any live viewer, with its
round trip counted. It says so in its Ladder, and only then does the far end wait for holes. The price is that an outage of a timely camera's own uplink is a gap for delayed viewers too: 1.0 s for 0.8, and 2.1 to 3.4 s for 2.

The policy is told of no more room than 400 ms, since it sizes its probes by that. That was not measured apart.

The viewer's jitter buffer starts with 500 ms, two of its round trips and one of the camera's, and plays an eighth slower until it is 285 ms short of its deadline. A delay that shrinks to what has been needed
would be fresher, but would freeze at each first dip. One that is fixed from the start would make each first picture, and each keyframe that a decoder needs, wait for the whole of it.

## What each change gained

In `sim`, on seed 1 of `scenarios/delayed.yaml` and `lab/sim/testdata/delayed-*.yaml`.

| Change | Before | After |
|---|---|---|
| The grace and the buffer alone | dark | 18 of 20 viewers had no stop after their first 10 s |
| A longer lease for far viewers | 3% moving at a round trip of 1.2 s | the same: the lease was sized before any round trip was known |
| And activating only once a Ping is answered | 3%; a WebSocket at 600 ms lost its first session, for 2.9 s | 100%, and no stop; a first picture takes a round trip longer |
| Hiding late frames from live feeds | the pilot's live viewers got 1,074 to 1,171 kbps, against 2,000 to 2,032 with no delayed viewer | 2,400 to 2,430 |
| Asking an encoder that is a second behind only once for a keyframe | 11 keyframes in 4.6 s | within the budget of 10 in 5 s |

The fourth was our wrong guess. We took it that a live feed which drops late frames is unharmed by them. But it counted their keyframes as missed, and their ages as the layer's usual
ones, and so came back from each dip on the base layer. With them set aside, live viewers are back 2.4 s sooner than with no delayed viewer.
We think that is since the camera no longer spends its ration of keyframes on frames that it then drops.

## On other seeds

Seeds 1 and 2 passed, and flattered it. Of seeds 11 to 30, 13 had a viewer under 99%, and the worst moved 67% of the time. Each time it was the WebSocket at 600 ms with 0.5% loss.
One TCP connection carries about 330 kbps there, and further ones were not opened in time, if at all.

| Change | Of 16 such viewers, those with no stop |
|---|--:|
| Not taking the grace for a sign of a short path, on which a small window means a full link | 9, and the worst 69% |
| And opening further connections at the first loss, whatever its cause seems | 14, and 15 on another seed |
| And opening them from the start, which was kept | 14, and 16 |

A far camera's viewers also stopped in their first seconds, in 11 of those 20 seeds, since the cushion had no time for a repair on the camera's link. With that added, it was 5 of 24.
That made such a camera's failover take up to 6.3 s, so a picture that has stopped now does without the 500 ms.
On seeds 31 to 54, every viewer then moved 99% of the time after its first 10 s: all of it in 22 seeds, and 99.04% at worst.

More seeds of `delayed-faults.yaml` showed two faults that the first three had let pass. A camera at 600 ms often had no standby, since its handshake outlasts the 3 s that one is given.
With 8 s while it has delayed viewers, its failovers fell from up to 6.3 s to at most 2.3. And a far viewer that had to dial anew took a guessed round trip for a measured one, so its lease kept lapsing for 20 s. It now waits for an answered Ping.

## With real processes

Two relays, the agent, ffmpeg and Chromium on three cores, with `--max-delay 3s`. One run of 50 s each, before the changes for other seeds, from the first picture. A stop is a gap of over 200 ms.

| Case | First picture | Moving |
|---|--:|--:|
| `--source-delay 1s` | 1.0 s | 100% |
| The dipping pilot, by RTMP at 3.5 Mbps | 0.7 s | 100% |
| SRT at 500 ms | 0.7 s | 100% |
| The viewer at 600 ms, with 0.5% loss | 6.1 s | 100% |
| The camera likewise, watched as it connects | 2.2 s | 98.3%: one stop of 0.87 s, in the first second |
