# A recording's frames waited for the next

Found by a tester of the operator's tools.

**How it showed.** `watch --save -` gave its pipe one lump a second: 258 of 461 frames came out over 400 ms late. When the camera died, its last 22 frames were never written, and a SIGHUP or SIGKILL any time later lost them.

**Cause.** A cluster was written only when a later frame began the next.

**Fix.** The recorder writes whenever no frame is waiting. A file is also synced before it is reported as saved; no test shows that.

**Cost.** A cluster for each frame, which is some ten bytes, and a write. A pipe's reader that stalls still gets what waited, up to ten seconds of it: a recording cannot know that it is being watched.

**Test.** `TestAFrameIsWrittenWithoutWaitingForTheNext`.
