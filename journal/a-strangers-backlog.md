# A stranger's backlog

**The problem.** A plain WHIP publisher cannot be asked the time. Its frames are dated from the one that arrives soonest after its
timestamp, less a round trip. GStreamer holds its frames while it connects, and then sends two seconds of them at once. The first
was the soonest so far, so it passed for fresh: in `TestNoFrameOfABacklogPassesForFresh`, by 1.97 s. That is a wrong answer.

## Options

| | |
|---|---|
| Believe its sender reports | The first may come seconds after the first frame, and not every sender's are true |
| Drop a fixed first stretch | A backlog has no fixed length. One that a pacer works off lasts for seconds |
| **Wait until frames stop gaining on their timestamps** | Chosen, and the only one built |

A backlog shows only in the frames behind it, which come faster than they were stamped. So a new stream's packets wait until they
have gained no more than 20 ms in 200 ms, and are dated then. The same holds after a stall so long that timestamps seem to leap.

## What it costs, and what it cannot know

A stranger's first frames are 200 ms older when they reach a viewer. Only one who was already waiting can tell, and it may need
the next keyframe.

Nothing shows a delay that never shrinks. These still pass for fresh, and only Steadycast's own publisher is proof against them:

- a sender that is always behind, by more than the 120 ms for which its sender reports are believed;
- a backlog that is worked off at under 1.1 times real time, for as long as that takes;
- a sender that falls behind and stays there, after 10 to 20 s.

A file that is sent faster than real time never settles, and is not shown.
