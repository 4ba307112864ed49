# The leads of pictures, ages and positions that were left

Independent tests of the connectors and the clients listed leads that they had seen once, or only read. These are those that suggest a wrong picture, age or position. "Run" means on the real programs.

| Lead | Outcome |
|---|---|
| RTMP's timestamps pass 24 bits | [Fixed](../cameras/bug-rtmp-chunks.md) |
| A hold-up in RTMP's handshake | [Fixed](../cameras/an-rtmp-handshake-that-was-held-up.md) |
| A source in bursts is dark at first | Run: for 12 s. [Now for about 6](../cameras/a-source-in-bursts-was-slow-to-be-shown.md) |
| AV1's decoder holds pictures | Run, and [fixed](../cameras/av1s-decoder-held-pictures.md) |
| `--pass-through` sends 60 frames a second | Run: it does, since each is built on the last. The guide now says so |
| Two senders at one port | Run with three intrusions each in MPEG-TS, RTP and both: no picture was foreign or damaged. Bare MPEG-TS is dark while both send |
| One intra slice passes for a keyframe | [Fixed](../cameras/one-intra-slice-passed-for-a-keyframe.md) |
| SRT is timed only for 30 s | Run, with a way that grew to 200 and 700 ms after 36 s: none of 1,383 ages was too low |
| A camera that grows on a full gateway | By reading, it is dark only while no cores are free, which is asked at each picture |
| KLV with no timestamp leads its picture | [Fixed](klv-in-rtsp-led-its-picture.md) |
| Posts, in a recording that is over 30 s behind | Held in `TestVideoThatIsAMinuteBehindGetsWhatWasPostedAsItWasTaken` |
| Positions from before a reconnect, until RTSP's first report | [Each connection has its own](positions-from-before-a-reconnect.md), dated or not. A pause of RTSP was [another fault](positions-by-another-date-than-the-recordings.md) |
| The newest still is of a frame that was never sent | Run at 60 a second: 5 of 12 then gave 410, and now none. It is of the last frame that was encoded, if that is within 0.1 s: `TestTheNewestStillIsOfAFrameThatWasSent` |
| A pause of 0.4 s empties a delayed viewer's buffer | Run: it lacked 1.7 s, up to a keyframe. Open. Its overdue frames may not be delivered, and the rest are built on them. More margin would be taken from what bridges a stall: `TestAShortPauseOfADelayedViewerCostsItNoMoreThanThePause` |
| ffmpeg's first keyframe by WHIP is never shown | Run: with one every 5 s, the picture began at the second. The first waits 200 ms for a proof of pace, and a feed looks back 110. To look back 400 mended 0 runs of 4, since [it is over 400 ms old by then](../publishers/ffmpegs-first-keyframe-is-late.md). Open: `TestAWaitingViewerStartsOnAKeyframeThatWaitedForItsEncoderToKeepPace` |
| A restarted camera's clock falls within a viewer's old bound | Held in `TestVideoThatCouldPassForTheLastPublishersWaitsUntilTheViewerKnowsOfTheChange` |

## Lateness that was once known

| Case | Outcome |
|---|---|
| A late pilot is away from a gateway for over a minute | Run, and [fixed](../gateway/a-gateway-forgot-lateness.md) |
| A backlog forms during the agent's stall | [Fixed](../ages/whose-backlog-outlives-a-restart.md) |
| A backlog ends its connection, and timestamps start anew; word of one is only ever slow; a relay was never told | No fix: [a healthy source sends the same](../cameras/bug-16-a-backlog-that-was-forgotten.md#what-is-left) |
| A late WHIP encoder is away for over a minute | Not changed. One that stamps by the time of day has no other cure for a false debt, whereas a pilot's restart gives new timestamps |
| A machine is paused with its clocks | Not run: that takes a virtual machine. [The argument](../../decisions/ages/ask-through.md) stands |
| A plain player on TCP is handed old frames | Its three tests still fail. No cure was found beyond [the two that were measured](../tcp/tcp-sent-stale-frames-again.md#tried-and-left-out) |

## Wrong or dark, with no fix

In each row the two send the same bytes at the same instants, so a rule shows both or neither.

| One | The other | We show |
|---|---|---|
| A late `udp://` sender is restarted within 3 s | So is one behind a forwarder's queue, in `TestARestartOverUDPForgivesOnlyABacklogThatHasGone` | neither |
| A clock is slewed faster than by ntpd | A backlog grows at that rate for as long | neither |
| A wall clock is set back between two connections, with no date | A backlog forms upstream in that gap | neither |
| A WHIP encoder's clock is a second slow, after a late one | The late one has made up all but a second, in `TestABacklogOutlivesAWHIPSessionWhoseTimestampsCarryOn` | neither |
| A WHIP encoder's new PPS is lost, and changed only the quantiser | Other packets are lost, and the scene looks as that picture decodes | both |

**Intra-refresh.** x265 marks no recovery point. With a refresh every 30 pictures, its pictures differed from the true ones for over five refreshes after a loss, so no count of them proves one whole. By WHIP a viewer needs a keyframe, which the encoder never makes and a relay cannot.

**Looped files.** A copy in MP4 looped whole for MPEG-TS of three pictures, and for one cut from open groups. Joined end to end, the second had two garbled pictures at each loop. The copy was not built in, since it takes as much disk as the file. [Other cures](../cameras/files-that-did-not-loop-whole.md) were.
