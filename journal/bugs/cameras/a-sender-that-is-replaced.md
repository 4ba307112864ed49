# A sender that was replaced within a connection passed for the last one

Found by a tester of the clients.

**How it showed.** A `udp://` sender was restarted within 3 s, so the same ffmpeg read on.

- With x264's lookahead it was shown 771 ms old as 115, with `-bf 8` 437 ms as 114, and at 8 frames a second after 60, 503 ms as 297.
- One that had been late stayed dark for ever, though its log and its viewers were told to restart it.
- A larger picture was shrunk to the first one's size, an upright one was stretched, and 8 frames a second after 60 became 4. Drones change their size without a restart too.

**The cause.** The encoder's settings, the rate and the size were read once for each connection. The muxer that tells of B-frames held timestamps still once they had gone back. And a jump of timestamps keeps a backlog as it was.

**The fix.** The decoder is not started again for any of this. That would lose the one packet with x264's settings, hang up on a drone that may never call back, and forgive an RTMP source's backlog.

- Every keyframe is read for its encoder's settings, and packets' timestamps pass the muxer unchanged (`packets.go`).
- After a jump of over a second, the B-frames and the rate are learnt again (`restart.go`).
- Each picture comes with its own size, and the encoders start again when that changes (but see [below](#three-faults-of-that-fix)). A picture is left out only if the last one kept was recent.
- A jump counts as a new connection only if the video has just begun to come from another socket, whose host answers probes, and there is no backlog.
  With one or without, the link is timed again before any picture is sent.

ffmpeg's `setts` filter holds each packet until the next, and its threads hold a raw picture too. A first attempt cost two frames by those. A second framed the keyframes with a muxer that ffmpeg 7 keeps for JPEG.

**The cost.** One picture at each jump, and a second's proof for a new sender. The encoders' start at each change of size. The blackest black is 1 and not 0, which no screen shows.

**The tests.** `TestASenderThatIsReplacedWithinAConnectionIsDatedAfresh`, `TestARestartOverUDPForgivesOnlyABacklogThatHasGone`, `TestPicturesFollowTheSourcesSize` and `TestASourceThatSlowsDownLosesNoMorePictures`.

**What is left.** A late sender stays dark if it comes back within 3 s. Its queue may still be there, and nothing shows that it is not.
`TestALateSenderThatIsRestartedOnItsOldSocketComesBack` is expected to fail.

## Three faults of that fix

Found by a tester of the camera's sources.

**A new SPS lost the lookahead.** x264 sends one, and no settings, when its pictures change shape. That was taken for another encoder, and pictures of 930 ms passed for 340.
An SPS alone now keeps what was known, unless the timestamps jump within 3 s of it (`restart.go`). The tester's case went from about 400 late frames to none, and `TestALookaheadOutlivesANewSPSUnlessTheTimestampsJump` fails without the fix.
The cost: an encoder that names no settings, and takes over from one with a lookahead without a jump, is charged for that lookahead until the agent is restarted.

**A new port forgave a backlog.** The sender's own queue goes with its socket, and one on its link was to be timed. But a NAT gives the new port too, and answers the probe on the near side of the queue: 405 frames were 1,105 ms old as 115.
The agent gets the same packets at the same times in both cases, and a lower TTL would give away a NAT but not a proxy. So that part is undone, and none is sent. The cost is the dark sender above, whatever its port.
The case "one behind a NAT stands" of `TestARestartOverUDPForgivesOnlyABacklogThatHasGone` has taken the place of "its own queue went with it".

**Each change of size froze the picture** while the encoders started: for 180 ms, and over SRT for 378 to 905 ms. A smaller picture of the same shape is now enlarged for the encoders that run (`enlarge.go`), at the cost of that work.
A stream that changes between 480x272 and 320x180 has no gap over 150 ms by SRT, RTMP or RTSP. `TestASmallerPictureOfTheSameShapeKeepsItsEncoders` fails without it.

A larger picture or another shape still freezes, and `TestAChangeOfSizeDoesNotStopThePicture` is expected to fail. That is not undone, since a picture that is stretched or shrunk for a whole flight is worse.
The old encoders would have to run until the new ones have caught up, which has not been tried.

A file also gains a picture's time at each change of size, since ffmpeg makes the filter that paces it anew. At 25 frames a second it was dark for 1.9 s after four changes. That was [mended later](a-joined-file-lost-its-pace.md).

**One more,** found by a tester of those mends. A sender that was restarted, named its lookahead, and sent a new SPS within 3 s had that lookahead forgotten: 805 ms passed for 244.
A new SPS at a jump now means another encoder only if none has named its settings at that jump (`TestALookaheadThatARestartedSenderNamesAgainOutlivesItsNextSPS`).

## A new sender's opening rush pays off a backlog

Found by a tester of the camera's sources. It was there before these fixes.

A queue of 1 s stood beyond a NAT, and the sender was restarted. It was `ffmpeg -c copy`, which probes its live input for 1.2 s and then sends that much at once. About 361 frames were 1,170 ms old as 113, from a new port or the old one.
`join` (`internal/protocol/backlog/jumps.go`) ties the new clock to the old backlog at its first pictures. Those had waited at the sender, so the rush that follows looks like catching up.

**The fix.** After a jump of over a second, a backlog is held as it stood until the new timestamps have kept pace, and nothing is shown meanwhile (`backlog/hold.go`). The tester's two cases now give no frame.
WHIP is left as it was, since one session has one sender. `TestANewSendersOpeningRushPaysOffNoBacklog` fails without the fix, and so does `TestARushIsNotShownBehindAQueueOfAnyLength`.

**The cost.** A source with a backlog of over 30 ms is dark for a second's proof at each such jump, and a queue that drains just then is not credited.

With no backlog, a new port has the sender prove its pace, so its rush is not shown. Review found that no test needed that any more. `TestANewSenderMustKeepPaceBeforeItIsShown` fails without it.
