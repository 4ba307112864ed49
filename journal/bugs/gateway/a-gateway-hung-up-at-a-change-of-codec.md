# A recording gateway hung up at a change of codec

**Found by:** an independent test of recording.

**How it showed.** An SRT pilot went from H.264 to H.265. One of the next 240 frames was kept, and the exit status was 0.

**Cause.** The live picture could not follow, so the call was ended.

**Fix.** A recorded call starts its live picture anew.

**Tests.** `TestARecordedPilotMayChangeItsCodec`.

**Cost.** None.
