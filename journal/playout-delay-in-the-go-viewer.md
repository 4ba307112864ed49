# How much delay the Go viewer spends

**The problem.** A freeze is a gap of 200 ms, and the deadline is 400. A frame that waits for a repair, or sits through a
radio's pause, is often fresh when it comes and yet ends a freeze, only because the frames before it were shown so early.

A fixed delay would charge every inspector on a clean link for that. So the gate keeps the worst lateness of the last 20 to
40 s, and holds frames to the least age that would have kept that gap to 140 ms. It holds none beyond 350 ms, and checks the
deadline again when it lets one go. After a gap the next frame is shown at once, and the delay builds up again at a quarter of
real time. Frames that are held belong to the gate and not to a session, so a handover neither drops nor reorders them.

Commit 3cd27e5, without and with the change that became b37afd6; `steadycast sim scenarios/NAME.yaml`:

| scenario, group | frozen: no delay | adaptive | age p99: no delay | adaptive |
|---|---|---|---|---|
| field-vans, all | 1.51% | 0.90% | 257 ms | 305 ms |
| field-vans, tmobile | 1.30% | 0.79% | 233 ms | 305 ms |
| long-lossy, far | 3.59% | 1.50% | 268 ms | 282 ms |
| noisy-links, download | 0.47% | 0.35% | 259 ms | 310 ms |
| noisy-links, wifi | 0.03% | 0.01% | 166 ms | 190 ms |
| noisy-links, codel | 0% | 0% | 134 ms | 154 ms |
| noisy-links, shallow | 0% | 0% | 121 ms | 121 ms |
| long-lossy, clean | 0.04% | 0.04% | 205 ms | 204 ms |

**The cost** falls on links that had one hitch and no second: they pay for up to 40 s and gain nothing. The viewers of
`weak-camera` in `changing-links` went from an age p99 of 103 ms to 309 ms, over one fall of their camera's uplink.

**What it cannot do** is hide a first hitch, or one after which frames are really late. We had expected it to cure
`download`, and it removed only a quarter of those freezes.
