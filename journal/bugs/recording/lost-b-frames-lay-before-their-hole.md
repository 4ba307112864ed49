# Lost B-frames lay before their hole

**Found by:** an independent test of recording.

**How it showed.** One to three missing frames before most holes were listed as recorded.

**Cause.** A hole began after the newest frame, and a B-frame is shown before that.

**Fix.** It begins at the first place that the newest frame has left empty.

**Tests.** `TestEachLostFrameLiesInAHoleWhateverItsOrder`.

**Cost.** None.
