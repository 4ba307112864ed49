# A recorded camera that serves one client stayed dark once its session was silent

**Found by** an independent test of the operator's tools.

**How it showed.** A `tcp://` camera's session sent no more, though a new one would have. Nothing was shown or recorded for the 45 s that the run lasted.

**Cause.** While recording, a silent connection was kept for ten minutes, or until another brought video. The camera turned the others away because of it.

**Fix.** An answer to a new call, even a refusal, shows that the way works. TCP sends again within as long as it had been silent, so once calls have been answered for that long, nothing is queued. The old connection then makes way.
Bare TCP is only closed for sending, which a silent camera cannot tell from a hang-up, so a source that had merely paused loses nothing. An SRT connection shows by its keepalives that the way works.

| Camera, on the real programs | Recorded again after |
|---|--:|
| `tcp://`, which drops other calls | 11 s |
| RTSP, which answers them 453 | 11 s |
| SRT, which does not answer them | 63 s |

**What cannot be had.** A forwarder whose far link is out takes calls and leaves them waiting, and so does a camera with one thread. They send the same bytes, and one needs patience, the other a hang-up.
Either loses video if it is taken for the other, so both get a minute. That [was mended later](a-forwarders-queue-was-given-up.md).

**A loss that this made,** found by an independent test of it. A forwarder that dropped calls at once passed for a camera that refuses, and an outage of 30 s lost 930 frames. RTSP and RTMP must now have answered, or they get the minute too: `TestCallsThatAreDroppedWithNoWordGetAMinute`.

**Elsewhere.** `rtsps://` and `rtmps://` lacked the keepalives that let a link be out for ten minutes. They now dial by the same code.

**Tests.** `TestASilentConnectionMakesWayOnlyOnceItsQueueHasHadItsChance` and `TestASilentSessionIsGivenUpIfItsCameraTurnsOtherCallsAway`.
