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
have kept pace for 200 ms, and are dated then. [Since bug 15](bug-15-a-stranger-that-is-behind.md) the rule is the agent's.

## What it costs, and what it cannot know

A stranger's first frames are 200 ms older when they reach a viewer. Only one who was already waiting can tell, and it may need
the next keyframe.

Nothing shows a delay that was there from the first frame and never shrinks, unless a sender report owns up to it.
[That, and what looks like a clock's drift,](../cameras/bug-31-delays-that-nothing-reveals.md) still pass for fresh. Only Steadycast's own publisher is proof against them.

A file that is sent faster than real time never settles, and is not shown.
