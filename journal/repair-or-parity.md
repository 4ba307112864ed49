# Retransmission alone, or parity as well

**The problem.** A viewer counts a whole round trip toward a frame's age (see `media.Clock`), and a repair costs another.
From about 80 ms one way no repair is on time, and at 2% loss the top layer loses seven packets a second.
`scenarios/long-lossy.yaml` shows it: the viewers of `farther` were frozen for a fifth of the time, on the base layer.

## What was built

*Retransmission alone* is commit 1a0d2f5: NACK and reports, each repair sent twice on a long path, and the playout delay.
*With parity* is 989d12f. Both stay, since parity is sent only where there is no time to ask twice.
`steadycast sim scenarios/long-lossy.yaml`, seed 12, ten viewers in each group:

| group | one way | loss | good picture: alone | with parity | frozen: alone | with parity | kbps: alone | with parity |
|---|---|---|---|---|---|---|---|---|
| near | 20-40 ms | 2% | 99.99% | 100% | 0.01% | 0% | 2518 | 2520 |
| far | 50-70 ms | 2% | 98.55% | 99.93% | 1.27% | 0.06% | 2389 | 2437 |
| farther | 80-120 ms | 2% | 32.78% | 91.39% | 22.34% | 0.65% | 243 | 1543 |
| slight | 80-120 ms | 0.3% | 50.90% | 99.73% | 13.68% | 0.25% | 1202 | 2610 |
| bursty | 60-120 ms | 1%, in threes | 57.76% | 74.17% | 7.32% | 1.57% | 910 | 1360 |

Repair and parity together rose from 2.3% of the video's bytes to 12.8%. `noisy-links` and `field-vans` gave the very same
figures on both commits. One parity packet over 48 full ones takes 4.5 µs (`go test ./internal/parity -bench .`).

## Why not FlexFEC

Chromium offers it, but it is XOR, so a packet of it mends one loss. By arithmetic, not by trial: with one for each frame of
13 packets, 3% of frames lose two at 2% loss, which is a freeze every second. Over GF(256) any *k* parity packets mend any *k*
losses, and a window that slides lets the next frame's parity mend this one's. The price is that **only the Go viewer takes
it**. A browser on such a path still has retransmission alone.

## What went wrong on the way

- We first kept parity within the proved capacity. But probes stop once they have proved a layer, and a base layer that
  keeps breaking proves nothing, so those who needed parity most got none. It may now go beyond what is proved, until a
  queue shows a limit.
- The feed's pace, its probe trains and its limit on bytes in flight were all sized from the layer's rate. Parity on top
  built a backlog at the relay, which used up the very time that parity needs. With 30% of parity `farther` was still
  frozen 6-9% of the time; scaling the pace and the limit brought the 0.65% above.
- Counting on one repair wherever a round trip just fits was too hopeful: a burst is noticed late. One viewer at 92 ms with
  bursts of four was frozen 4.1% of the time, and 0.7% once a frame and a margin more were asked for.

## What still falls short

The scenario does not hold every promise. Parity starts only after a loss has been seen, so the first one is a freeze.
From about 110 ms one way some viewers stay below their target, because their probes never reach a verdict; that is most
of what `farther` and `bursty` lose. A link that only just carries the base layer has no room for parity. The camera's
uplink has none either, and repeats its repairs instead.
