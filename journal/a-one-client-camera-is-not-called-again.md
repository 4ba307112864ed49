# A recorded camera that serves one client stays dark once its session is silent

**Found by:** an independent test of the operator's tools.

**How it showed.** A `tcp://` camera's session sent no more, though a new one would have. Nothing was shown or recorded for the 45 s that the run lasted. The last version was back after 4 s.

**Cause.** While recording, a silent connection is kept for ten minutes, or until another brings video. The camera turns the others away because of it.

**Not fixed, and not tried.** It could be hung up on once calls have been answered and dropped for a while. But a forwarder whose far link is out does just that, and the video that is queued behind it would then be lost.

**Test.** `TestASilentSessionIsGivenUpIfItsCameraTurnsOtherCallsAway` is expected to fail.
