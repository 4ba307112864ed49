# Bug 36: a plain WHIP layer that came back after hours blacked out every layer

Found by the review of the relay and the review of the camera's side.

**How it showed.** A simulcast layer paused for seven hours. When it came back, the base layer had none of the next 1,500 frames.

**The cause.** Its next timestamp was made to follow its last, which after half a wrap seemed hours ahead. A frame from the future makes a session forget its clock,
and a plain publisher's was set again only while it was known.

**The fix.** A stream that has not been stamped for a minute follows nothing. A clock that is lost, for whatever reason, is set again within 100 ms. A stream's own timestamps are unwrapped by the time that has passed, so a backlog outlives the pause.

**The cost.** After minutes away, a layer must keep pace for 200 ms again.

**The tests.** `TestAStreamMayPauseForHours` and `TestAStrangersClockThatWasLostIsSetAgain`.
