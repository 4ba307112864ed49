# Bug 15: a plain WHIP encoder that was behind, or far away, passed for fresh

Found by the review of the camera's side and the check on real processes.

**How it showed.** An encoder that fell 5 s behind was fresh again within half a second, and one that fell 1 s behind after 29 s. At 600 ms each way, frames 716 ms old were given as 176.

**The causes.** The relay forgot a stream's least delay after 10 to 20 s, and took any delay of over 3 s for a leap of the timestamps. It awaited one repeated packet at a time,
and asked for the next after a second, so a longer round trip was never timed. With no round trip it assumed 50 ms. It believed sender reports only up to 120 ms.

**The fix.**
- The agent's rule is now a package, `backlog`, and `ingest` dates each stream by it.
- A layer that starts while the others are behind is as late as they are (`TestALayerThatStartsBehindAQueueIsAsLateAsTheOthers`).
- Sixteen repeats are awaited at once. A standing queue is taken off the round trip, or it would count twice. A short trip takes two answers in a row, since Chromium also repeats packets unasked.
- Until a packet is repeated, the handshake gives the round trip: the shorter of answer to first ICE check, and DTLS.
- Two sender reports that agree are believed up to 10 s. Believing any two left a healthy GStreamer dark for 18 s, since its reports ran ahead of its clock (`TestReportsThatRunAheadCostNoPicture`).
- Timestamps cannot go back, so when the estimate does, frames whose timestamps would hide their age are dropped.

In a rerun on real processes, none of the frames of encoders that fell 1 s and 5 s behind was shown, against 1,060. Real Chromium and GStreamer showed no late frame, 600 ms away or beside an upload.

**The cost.** An encoder whose clock stops or is over 0.12% slow, or whose reports wrongly own up to a delay, is dark until it connects again. So is one that repeats nothing,
if both parts of its handshake were held up by 350 ms. One that gains 100 ms on its quickest frame must prove its pace again, which takes 400 ms or more and may cost a keyframe.

**The tests.** `TestAStrangerThatFallsBehindStaysLate`, `TestAStrangerIsLateForAsLongAsItIsBehind`, `TestAFarStrangersRoundTripIsCounted`, `TestAFarStrangerIsDatedByItsHandshakeUntilItRepeatsAPacket`,
`TestWhatAStrangersReportsOwnUpToIsCounted`, `TestAStrangersQueueIsCountedOnceAndOnlyWhileItLasts` and `TestTheHandshakeBoundsTheRoundTrip`. `TestAHealthyStrangerDoesNotGoDark` and `TestAStrangerWhoseFramesComeUnevenlyIsSoonShown` guard the other side.

**Two faults of the fix,** found by trying to break it.
- Behind a lasting delay, such as a longer route, the time to encode was worked out from its own last value, and so gathered the clock's drift. With a clock 100 ppm slow it grew from 20 to 120 ms,
  and a healthy encoder whose route was 100 ms longer went dark. With a fast clock it shrank, and dates were 50 ms too young. It is now held as it was (`TestALongerRouteAddsToAStrangersAgeOnlyOnce`).
- An encoder that was late for good was dark with no reason given, though only a restart would help. The relay now gives the cause and the remedy
  to its viewers and on the cluster's page, as it does for the agent's sources (`TestPeopleAreToldWhyAStrangerIsLate`).

**What is left** is [what nothing reveals](../cameras/bug-31-delays-that-nothing-reveals.md). Each WHIP session starts afresh, and what its reports own up to beyond 120 ms counts only from the second.

**A stall of the relay just as an encoder connects** is the cost above in another form, and is still open. If it holds up both parts of the handshake, it is taken for the round trip, and only a repeated packet corrects that
(`TestAHandshakeThatWasHeldUpIsOutlived`). An encoder that repeats none is dark until it connects again: `TestAHandshakeThatWasHeldUpIsOutlivedThoughNothingIsRepeated` is expected to fail.
It gives the session a handshake of 1 s, and does not stall a real relay. No fix was tried. To forget the handshake after a while would let a far encoder pass for fresh, so the relay would have to take its own stalls off it.
