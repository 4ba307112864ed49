# A pause of the relay's machine paid off a stock encoder's backlog

Found by a tester of the operator's tools.

**How it showed.** A stock WHIP encoder was late, and so dark. After its relay's virtual machine had been paused with its clock, its video passed for fresh: for two reports if the pause was longer than the backlog, and otherwise for good.

**The cause.** The encoder's timestamps had gained on our clock, which is just how catching up looks.

**The fix** (`ingest/standstill.go`). In our pause the encoder's time of day gains too, and in catching up it does not. A backlog that falls by over 100 ms in an instant is kept until the next sender report,
if the last one showed it to be inside the encoder. As much of it stays as that report's time of day has gained.

**The tests.** `TestAPauseOfOurOwnClockPaysOffNoBacklog` fails without it. `TestAnEncoderThatThrowsItsQueueAwayIsNotTakenForOurPause` guards the other side. None of it has been run on a real virtual machine.

**The cost.** An encoder that throws its queue away stays dark until its next report: up to 5 s with ffmpeg, and 1 s with a browser.

**A fault of the fix,** found by a tester of it on real processes: after a dip of a healthy encoder's uplink it was dark for good. A report that had waited in the draining queue was taken for the norm, and the next for a pause.
The norm now comes only from two reports that agree, with no backlog at either, and only what they showed to be inside the encoder is ever kept. `TestAQueueOnTheLinkThatDrainsFastIsNotTakenForOurPause` fails without that.
An encoder whose wall clock is set forward within the few seconds in which it throws its queue away is still taken for late, until it is restarted: `TestAnEncoderWhoseTimeOfDayIsSetAsItCatchesUpIsNotDark` is expected to fail.

**What is left.** An encoder whose reports have no time of day, or wait in the same queue, sends the same bytes at the same instants in both cases, and the one that has caught up must be shown.
`TestAPauseOfOurOwnClockPaysOffNoBacklogOfAnEncoderWithNoTimeOfDay` is expected to fail. Pauses under 100 ms are forgiven too, as is one before a report has shown the backlog, or in a session that has been late from its start.
