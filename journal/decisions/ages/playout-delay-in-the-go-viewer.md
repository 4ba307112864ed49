# How much delay the Go viewer spends

**The problem.** A freeze is a gap of 200 ms, and the deadline is 400. A frame that waits for a repair, or sits through a
radio's pause or a relay's stall, is often fresh when it comes and yet ends a freeze, only because the frames before it were shown so early.

## First: a delay that follows the worst hitch

From b37afd6 to 758837a the gate kept the worst lateness of the last 20 to 40 s, and held frames to the least age that would have kept
that gap to 140 ms. Against no delay at all it took `field-vans` from 1.51% frozen to 0.90%, and `long-lossy`'s `far` from 3.59% to 1.50%.

But it could not hide a first hitch, and a link that had one hitch paid for up to 40 s: the median age on `field-vans` was 243 ms.

## Now: one frame in hand

What ends a gap is the next frame, and what begins it is the last one before. Only that one needs to be late. So the gate shows each frame
when the next is whole. If the next does not come, it shows the one in hand 180 ms after the one before, or at an age of 365 ms (375 in the table).
Any wait that leaves the next frame fresh is then two short gaps, and a real freeze begins up to 180 ms later. It needs no memory, and no warning.

All on 758837a with only the gate changed. `field-vans` is seeds 1-5; the stalls are 36 viewers on tight links through five patterns of
stall, 60 to 200 ms each, on seeds 1-4.

| The gate | `field-vans`: frozen | median age | stalls: frozen | median age |
|---|--:|--:|--:|--:|
| follows the worst hitch | 0.99% | 243 ms | 0.63% | 158 ms |
| **keeps one frame in hand** | 0.87% | 106 ms | 0.42% | 140 ms |
| keeps two | 0.86% | 139 ms | 0.43% | 174 ms |
| keeps one, and follows the worst hitch | 0.88% | 245 ms | 0.40% | 169 ms |
| holds every frame to 375 ms | | | 0.39% | 305 ms |

A camera too slow for that, under about six frames a second, has each gap stretched by 10 ms until its frames are held to that age.

**The cost** is one frame's time on every link, 33 ms at 30 frames a second. And the picture is no smoother than the link: a hitch is
still seen, as two short ones. We had expected more frames in hand to do clearly better. They do not, since the deadline, and not the
number of frames, limits how late the last can be shown.
