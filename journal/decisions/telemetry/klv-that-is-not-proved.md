# KLV that is not proved to be this camera's, or new

Two guesses were left by earlier fixes. Each gave a picture a wrong position, and called it fresh.

**[A second sensor's packets](../../bugs/telemetry/two-sensors-klv-was-merged.md)** were used until the first sensor spoke, and again after a minute of its silence.
The stream is now chosen from the programme's table (`ingest/sensors.go`), and no other takes its place.
The table does not say whether a stream of KLV has ST 0601 or only, say, security marks. So one that has brought nothing but other data for 2.5 s is passed over.
The cost is that a programme whose first stream of KLV never speaks has no telemetry.

**[A connection's first packet](../../bugs/telemetry/repeated-klv-was-new-after-a-redial.md)** could be one that an encoder had been repeating for minutes.
A packet with a `time` is now used only once some value has been told again with another time, or has changed, and only if its own time is no more than 1.25 s before that.
That replaces the handing of values from one connection to the next, which also missed a sender that froze while the link was out.
The cost is the first packet of each connection: one frame at 30 a second, or a second at one a second. A packet with no `time` is used at once, as before, since nothing can show that it is a repeat.

**An option that was not taken.** To give a recording the first packet after all, once the second has shown it to be fresh, would need readings that can be revised.

**Tests.** `TestASecondSensorsKLVIsNotUsedWhileTheFirstIsSilent` and `TestAConnectionsFirstPositionIsNotGivenUntilItsSenderMovesOn`.
