# The parts of a feed

**The problem.** `feed.Feed` had 208 methods in 54 files, and each could reach all of its 52 fields. Nobody could say what a change of pacing might touch.
The frame as the unit of sending, and one estimator for viewers and cameras, both need to know which state is the link's and which is the video's.

## Options

| Option | Why, or why not |
|---|---|
| A package for each part | The compiler would enforce the most, but about 200 names would be exported for one caller each |
| Embed the parts in each other | The smallest diff. Every method would still be reachable from everywhere, under the same spelling |
| **Types in one package, each holding only those below it** | Chosen. A call upward does not compile, and each use of another part is spelt out |

## The result

| Type | Methods | Holds |
|---|--:|---|
| `link` | 35 | nothing |
| `track`, with `pacing` (16) and `protection` (17) | 71 | link, plan |
| `carriers`, with `connection` (11) and `subflows` (15) | 2 | link, plan, track |
| `chooser` | 36 | link, plan, track |
| `signals` | 12 | link, plan, track, chooser |
| `Feed` | 39, nearly all exported | all of them |

Only five things went upward, and each was given a way of its own:

- A track tells the chooser of each packet and of each break, and the signals of a change of layer. Those are `trackEvents`.
- A track knocks while the chooser has stopped the video for want of time. That is now part of the plan.
- Pacing asked the chooser's `restart` when the last packet was sent. The stream knows.
- The link asked the TCP carrier for the kernel's state, which it now keeps itself.
- Parity asked whether the viewer had just been handed over, which is now an argument.

The estimate of capacity stays inside `Policy`, beside the choice of layer, and the link holds it. Parting those two is a change to `bwe`.
The track is still large. Most of its methods weigh one frame against the time that is left, and they belong with the redesign of sending.

## What it changed

No packet moved: `make same LARGEST=12000` gave 220 equal reports of 220. It was not meant to gain speed.
In alternating runs of `steadycast bench --settle 14s --measure 12s` on an idle machine, a core served 516, 509, 472 and 521 viewers before, and 493, 497, 488 and 535 after.
