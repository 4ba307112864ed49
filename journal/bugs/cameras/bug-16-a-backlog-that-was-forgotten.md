# Bug 16: the agent found a source late, hung up, and then called it live

Found by the review of the camera's side.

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

## A backlog that forms in a gap, and a clock that is set in one

Both move the wall clock in the next connection's reports by the same amount. So a gap of 20 s or more passed for a restart, and 4 s of backlog was shown as fresh;
and after a shorter one, a clock that had been set back by 3 s left a healthy source dark. Two more witnesses now tell them apart (`age/wall.go`).

- **The server's `Date`.** If the reports go by the server's clock, and that has moved as far as they have, it was set. If it has not, the pictures are older, after any gap. A date is taken only from an answer that came within 250 ms.
- **Our own clock.** One that agreed with it is kept right, so 2.5 s or more that it loses in a long gap, beyond drift, is a backlog. A camera with no battery for its clock starts with an old time, so that debt is cancelled when its clock is set forward again.

**The cost.** A camera whose clock was right, comes back slow, gives no date and never reaches NTP again is dark until the agent is restarted.

**The tests.** The first case of `TestALongGapBetweenTwoConnectionsHidesNoBacklog`, `TestABacklogIsToldFromAClockThatWasSet` and, with real ffmpeg, `TestACameraWhoseClockIsSetBackComesBack` fail without this.

**A fault of that fix.** A `Date` that had been right and then stood still, as from a cache, passed for a clock that was set back, and 4 s of backlog was shown as 10 ms old.
A date by which pictures come before they are taken now proves nothing. Two cases of `TestABacklogIsToldFromAClockThatWasSet` fail without that.

## A WHIP encoder whose timestamps carry on

Each session began afresh, so an encoder that was 4 s behind passed for fresh once it had connected again. Now what relays tell one another of a stock encoder includes how each late stream stood at its last frame,
and a new stream whose timestamps go on from that starts with the backlog that they show (`ingest/arrears.go`). One that was on time, or that has thrown its queue away, owes nothing.
Timestamps that stood still in the gap may count frames, and such an encoder could never show that it had caught up. So that debt lapses after a minute, and is no more than was seen unless that was already too late.

**The cost.** An encoder that counts frames, and was dark for having left some out, stays dark for that minute. If it went on counting through the gap, it is the same to us as one with a standing backlog,
and is dark as it was in its old session: until it is restarted, or has been away for a minute.

**The tests.** `TestABacklogOutlivesAWHIPSessionWhoseTimestampsCarryOn` and `TestAStockEncoderThatIsBehindIsAsLateInItsNextSession` fail without this.

**Faults of that fix,** found by trying to break it. Each test fails without its mend.
- A random new clock passed for one that went on, if a stream had been silent for an hour or had lost one: about once in 13 times. The gap may now be two minutes, and the timestamps must be within a minute of where they were or of having caught up.
  A layer that was switched off in a backlog also lent it long after the others had caught up, and no longer does (`TestAHealthyEncoderIsNotDarkForADebtThatIsNotItsOwn`).
- A change of way was taken for a change of backlog. One that left in a queue of 100 ms and came back with a round trip of 300 ms was dark for good, and with a shorter way frames 470 ms old passed for fresh.
  Half the change in the round trip is now allowed for (the same test, and `TestAChangeOfWayPaysNoDebt`).
- A doubted debt became certain in a further session, and a late layer put off its lapse (`TestADoubtedDebtLapsesWhateverComesMeanwhile`).
- A relay's crash lost the debt, since it was told of only as the session ended. It is now told for as long as it stands (`relay/arrears.go`, `TestAStockEncodersBacklogOutlivesItsRelay`), at up to five small messages a second.

## What is left

In each row the two send the same timestamps, reports and dates at the same instants, so any rule shows both or neither.

| a late source | the healthy one | we | expected to fail |
|---|---|---|---|
| falls so far behind that its RTMP or WHIP connection ends, and the next starts anew | was out of range for that long | show both | `TestABacklogThatEndsAnRTMPConnectionIsNotShown`, `TestABacklogThatEndsAWHIPSessionIsNotShown` |
| is a WHIP encoder that keeps its queue across two sessions, and never drains it | counts frames, and made none meanwhile | show both: after a minute, if it was late before | `TestAQueueThatIsKeptAcrossWHIPSessionsAndNeverDrainsIsNotShown` |
| is a WHIP encoder that has made up only part of its backlog | is another, that stamps by a time of day which is that slow | show neither | `TestAnEncoderWhoseClockIsSlowerThanALateOnesIsNotDark` |
| is a WHIP encoder that is as far behind after a minute away | stamps by a time of day that has lost as much | show both | `TestAStockEncoderIsLateThoughNoRelayRemembersIt` |
| is behind, upstream of a server that makes its own reports, and is away for 20 s | was restarted, as the log asks | show both | `TestALongGapBetweenTwoConnectionsHidesNoBacklog` |
| falls behind in such a gap, by a clock that was never right and with no date | starts up with the time that it last saved | show both | the same |
| falls behind by under 2.5 s in a gap | has a clock, or a date, that keeps only whole seconds | show both | the same |
| falls 3 s behind in a short gap, and gives no date | had its clock set back by 3 s | show neither | `TestAWallClockThatIsSetBackBetweenTwoConnectionsCostsNoPicture` |

Keeping a silent connection for longer than 3 s would only move the first row: behind a server that closes up a gap in the timestamps, a drone that came back would be dark for good.
A longer memory would only move that minute, and being away is all that cures the healthy one. Two encoders could be told apart while the late one still sends; that is not tried.
Where NATS has not told of a WHIP encoder's backlog, [relays ask one another](../ages/a-backlog-that-nats-did-not-tell-of.md). With nothing between them, its next relay gets what a healthy encoder with a new clock sends (`TestAStockEncoderIsLateThoughNoRelayRemembersIt`).
See also [what nothing reveals](bug-31-delays-that-nothing-reveals.md).
