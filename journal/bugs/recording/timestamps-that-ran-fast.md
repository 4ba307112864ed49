# Timestamps that ran fast misdated a recording

**Found by:** an independent test of recording. A camera of 30 pictures a second was stamped as 25.

**How it showed.** Each piece began 1.7 s early, and was a take of its own that overlapped the last.

**Cause.** A piece kept to its timestamps, and no frame may be dated after it came.

**Fix.** If a piece's frames gain on their timestamps evenly, by 1% to 25%, its name has the start and the length that their arrivals give. A reader fits the frames to that length (`fast.go`, `fitTo`).

To scale the timestamps as they are written was weighed. A queue that drains slowly brings the same bytes at the same times until it is empty, and written frames cannot be moved. A name can, until its piece is finished. So a connection's first piece now stays open for up to 30 s while it gains.

An independent test of that found a stall to undo it, and a slow queue to pass for it with no sign. A piece with a stall now keeps the last one's pace. Timestamps that RTSP's reports bear out are never fitted, and `late_ms` has what a piece has gained.

**Tests.** `TestTimestampsThatRunFastKeepTheirPaceThroughAStall`, `TestTimestampsThatReportsBearOutAreNotFitted`, `TestASourceWhoseTimestampsRunAFifthFastIsDatedRightly`, `TestTimestampsThatRunFastStayInOneTakeThroughJitter`, `TestAFirstQueueThatDrainsSlowlyIsNotTakenForFastTimestamps`.

**Cost.** Such a piece plays slowly by itself, and so does a clip of it from a relay of the last version. A first queue that drains that evenly and outlasts its piece is dated by its arrivals (`TestAQueueThatOutlastsItsPieceKeepsItsFramesApart`, expected to fail). The fix stays, since the old bug was worse. That took only a wrong frame rate in one command, misdated every piece of every flight, and split each clip into takes. The new one takes an even queue on a link with little to spare, and ends with it. Such a queue was misdated before too, by 3 s where it now is by 4, and `late_ms` shows the doubt as it did. Timestamps that run over a third fast still pass for a queue.
