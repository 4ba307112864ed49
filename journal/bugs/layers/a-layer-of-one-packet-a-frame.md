# A layer with one packet in a frame freezes at a run of losses (open)

Found by developers, in `fleet-zone-dark`.

**The cause.** A loss shows only when the next packet comes, which is a frame later. Three in a row at 15 frames a second are a freeze before any repair can begin.

**What was tried** is a scrap of padding 10 ms after each frame, as a camera's uplink has. Thirty viewers watched 100 kbps, on six seeds:

| time frozen | runs of two packets, in the mean | fades of 100 ms | padding |
|---|--:|--:|--:|
| as it is | 0.088% | 0.78% | 0 |
| once the link has lost some | 0.054% | 0.78% | 5.6% |
| always | 0.012% | 0.74% | 7% |

**It was not kept.** It gains only where a run is so many packets however far apart they are, so that the scraps use it up. That is a way of the lab's model. A real fade lasts a time, and there it gains next to nothing.
