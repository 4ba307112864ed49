# A frame's age, when no two clocks agree

**The problem.** No frame may be shown more than 400 ms after its capture. Cameras' clocks are seconds out and viewers' a
minute, and a frame may cross two relays.

## Options

These were weighed by arithmetic. Only the last was built.

| | Why not |
|---|---|
| Wall clocks, carried in `abs-capture-time` | They are wrong. Firefox does not offer the extension, and it costs 12 bytes a frame where the base layer has 17 kbps to spare |
| NTP's midpoint at each hop | It assumes that both directions take as long. Behind a download's 300 ms queue it reads every frame 150 ms too young |
| Each relay restamps frames on its own clock | A frame then has a different name on each relay, and a handover needs one name |
| **An upper bound on the camera's clock, passed from hop to hop** | Chosen |

A hop asks the one before it what the camera's clock reads. Whatever the answer, the clock read no more than that when the
question left. The least such bound is kept, and grows by 600 ppm for drift (`media.Clock`). RTP timestamps are the camera's
own and pass unchanged, so they cost nothing, work in every browser, and name a frame everywhere.

## What it costs

A frame seems older than it is by the time that the questions took: one way on each hop. With a camera 20 ms away and a
viewer 30 ms, the deadline is in effect 350 ms. That is rarely felt, but it is the cause of several
[known misses](../scenarios/known-misses.md):

- At 150 ms one way, a keyframe has under 70 ms to cross the link.
- A keyframe that meets a relay's 120 ms stall on a long, nearly full link is refused at a true age of about 325 ms.

Assuming that the way back takes at least a quarter of the round trip would cure most of that. We did not: it is false behind
any standing queue, and a wrong "live" is worse than a short freeze.

`fresh` has broken in no simulated run. In one drill on an overloaded machine two frames came at 400.2 and 419 ms; the gate leaves
only 4 ms for the way to the application.
