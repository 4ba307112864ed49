# Bug 31: a source's delays that nothing reveals

Found by the review of the viewer and the audit of tests and documents.

**How it showed.** A backlog that was there from the first picture and drained by 2% was shown for 5 s by the agent. From a plain WHIP encoder, one that drained by under 10% was shown throughout.

**The cause.** Each picture was the quickest yet, and a source was doubted only once it had gained 100 ms. A WHIP encoder never was, after its first 200 ms.

**The fix.** A source has not kept pace while most of its pictures are each the quickest yet, by more than a fast clock would make them. It is doubted again once it has gained
for three half seconds in a row. On a quiet link nothing is now shown of a backlog that drains by 0.4%; with 10 ms of jitter, under 3 s of one that drains by 2% (`TestABacklogThatDrainsSlowlyIsNotShown`).

That fell short with jitter: of a backlog that drained by 0.4% with 30 ms of it, 6.5 minutes were shown, which was nearly all. So gains are also summed over stretches of 5 s (`backlog/seep.go`), and six in a row that
outrun a fast clock make the source dark until they stop. About 30 s are now shown (`TestAGentleDrainOnANoisyLinkIsFoundOut`); in the worst of 200 runs, 55 s with 80 ms of jitter, and 3.4 minutes behind a queue that came and went.
Four stretches would be quicker, but cost one healthy source in a hundred 10 s on a busy link.

The agent's proof of pace now also fails while its pictures trend down, by a test of their ranks (`floor.slides`). At 25 frames a second with 10 ms of jitter, a backlog that drains by 2% was shown in none of 300 runs, for 300, and one of 1% in 105, for 300.
Healthy sources with up to 80 ms of jitter were first shown no later. `TestABacklogThatDrainsSlowlyOnANoisyLinkIsNotShown` and `TestATrendTellsADrainFromJitter` fail without it. A WHIP encoder's proof is too short for it.
What is left is a drain that is within the jitter: 0.4% is 4 ms in that second, and a healthy source with 30 ms of jitter often sends the same. To be sure of it, every source would have to wait ten seconds or more for its first picture.
That was tried. With a proof of 5 s, 14 s of that backlog were shown, for 29. With 10 s none was, but every source lost 10 s at each connection, and a healthy one that stamps 29.97 as 30 on a busy link lost 4.5 minutes.
With 20 s that one lost 35 minutes, and a clock that is 0.2% fast was dark for the whole hour. `TestADrainThatIsWithinTheJitterIsNotShown` is expected to fail.

**The cost.** A source whose first pictures were only a little late, and that makes it up slowly, is dark until it has: 3 s for a WHIP encoder that makes up 80 ms at 2.5%. After a drain of half a minute it is dark for up to 15 s more.

## What no system could know

All that a source gives us is timestamps, the instants at which they come, and answers to our questions. If a late source and a healthy one give the same, any rule shows both or neither.

| late source | the healthy one that sends the same |
|---|---|
| behind from its first picture, upstream of where its round trip and its reports are made | one that started that much later |
| the same, on a new connection with new timestamps and no wall clock | one that was restarted, or came back into range |
| falling behind by under 0.12% from the start | 29.97 frames a second stamped as 30 |
| falling behind by under 200 ppm at any time, or while it is away | a crystal that warms up |
| catching up by under 0.25% | a clock that is that fast |
| behind, with timestamps that are set forward by no more than that | one that threw its backlog away |

Asking more does not part them. Every answer, a round trip or a report, is made downstream of such a delay, by a server or a muxer that has the late pictures in hand and would answer the same if they were new.
Nor do the pictures, since a scene need not show the time. The two tests below send no report. With reports the rows hold only where those are made from the pictures as they leave; any others [are counted](bug-18-sender-reports.md).

Showing neither would leave every camera dark. What helps is a fact from outside: `--source-clock` with RTSP, `--source-delay`, or Steadycast's own publisher, which is asked the time.
`TestADelayThatNothingRevealsIsNotShown` and `TestAStrangerThatWasAlwaysBehindIsNotShown` show it, and are expected to fail.
