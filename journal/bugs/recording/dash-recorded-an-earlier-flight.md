# DASH showed and recorded an earlier flight as this one

**Found by** an independent test. A packager wrote a second flight into the same folder, and the agent started after that. A segment that was written a little late was read from the earlier flight's file of that name.

**Cause.** A file's `Last-Modified` was compared with the manifest's start only if this agent had seen the restart.

**Fix.** They are always compared, for segments that only the clock offers. Such a file counts as one that is not there yet.

**Test.** `TestAFileOfAFlightFromBeforeTheJoinIsNotTakenForASegmentThatIsLate`.

**The first fix made a new bug,** which an independent test found: a server that dated all its files an hour early was not read at all. So a date counts only if the manifest's own is right, or the segment before has a later one (`TestAManifestIsReadThoughItsServerDatesEveryFileEarly`).

**Cost.** A server that presents old files as live, with their old dates, under a manifest that is dated now, is not read. The log says why.
