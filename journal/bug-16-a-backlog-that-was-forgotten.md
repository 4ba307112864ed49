# Bug 16: the agent found a source late, hung up, and then called it live

**How it showed.** A source 2 s behind was shown as 0.1 to 0.3 s old, in five ways.

| the way | the cause | the fix |
|---|---|---|
| RTP's timestamps had wrapped | the next connection's seemed to go back | they are compared with what the time that has passed predicts, across any wraps |
| a server began with a cached keyframe | only the first timestamp was compared | the old timeline is kept until the new one has kept pace, unless both count from one origin |
| it took over a minute to connect | the old timeline was forgotten | it is kept for good, and known again by a backlog within a minute of what it was |
| a timestamp was out of order | each was taken for a jump, which forgave any wait, and its return for catching up | a jump takes three pictures in a row, its opposite undoes it, and only a restart forgives a wait |
| timestamps started anew | nothing was compared | the wall clock in RTSP's reports is, and the backlog is owed until the first one comes |

**Where nothing can be compared,** as with RTMP, there were three choices. Starting afresh is the bug. Carrying the backlog over leaves a source dark for ever if hanging up did cure it,
since no picture can then come sooner. So the agent does not hang up: on the old connection, catching up shows. It still does for a long round trip, and for a file or a device, which have nothing upstream.

**The cost.** Such a source is no longer relieved of its queue. It is dark until it has sent it or thrown it away, and if its clock is at fault, until it is restarted.
An RTSP source whose wall clock starts anew as well is hung up on once, and then owes its backlog until it catches up or connects again.
After a jump of under a second, up to two pictures are dropped.

**The tests.** `TestABacklogOutlivesAnyConnectionOnTheSameClock`, `TestATimestampOutOfOrderClearsNoBacklog`, `TestHangingUpHidesNoBacklog`, `TestABacklogThatFormsBetweenTwoConnectionsIsSeen` and `TestNothingWearsABacklogAway`;
with real ffmpeg, `TestASourceIsLateForAsLongAsItIsBehind`. `TestASourceThatStartsAnewAfterAShortConnectionIsNotLate` and `TestACameraThatRestartsOwesNothing` guard the other side.
`TestASourceThatFallsBehindIsLateUntilItIsBack` relied on the agent to end a late RTMP connection. It now cuts that itself, and judges the same.
That the agent keeps such a connection is shown by `TestTheAgentHangsUpOnlyIfThatHidesNoBacklog`.

**Two faults of the fix,** found by trying to break it. Each left a healthy source dark for good.
- Timestamps that jittered by more than a frame were taken for jumps and their returns: with 65 ms of jitter a source never kept pace. A step back of under 30 ms is now believed
  of a source whose steps are uneven anyway (`TestTimestampsThatJitterByMoreThanAFrameAreNoJumps`).
- A report in the first second of a backlog was taken for one from a source that was on time. An RTSP camera whose timestamps had lost 600 ms then owed that even after its restart
  (`TestRestartingACameraClearsWhatItsTimestampsLost`). It must be away for 20 s, since a quicker restart looks like our hanging up.

**What is left.** A connection that ends by itself, or is silent for 3 s, and whose successor has new timestamps and no wall clock. A drone that was out of range looks just the same, and must be shown.
Waiting longer than 3 s would only move the fault: behind a server that closes up a gap in the timestamps, a drone that came back would be dark for good. `TestABacklogThatEndsAnRTMPConnectionIsNotShown` is expected to fail.
See [what nothing reveals](bug-31-delays-that-nothing-reveals.md).
On the other side, an RTSP source whose wall clock is set back by 2.5 s or more in a short gap between two connections looks like one that fell so far behind, and is dark until the agent is restarted
(`TestAWallClockThatIsSetBackBetweenTwoConnectionsCostsNoPicture`, expected to fail).
A gap of 20 s or more passes for a restart, and so hides a backlog that formed in it, or one upstream of a server that puts its own time in the reports: 4 s was shown as fresh.
A camera that was restarted sends the same (`TestALongGapBetweenTwoConnectionsHidesNoBacklog`, expected to fail). A backlog that was seen before, from a source with its own wall clock, outlived gaps of 10 minutes.
