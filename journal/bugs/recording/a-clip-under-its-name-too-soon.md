# A cut-off clip kept its true name, and a still got another's position

**Found by** an independent test of the operator's tools.

**How it showed.** A `clip` that lost its terminal left 65 of 270 frames under the final name, and the next try said that the file exists.
A still that was saved under the name of a deleted one was left beside that one's `.telemetry.json`, with status 0.

**Cause.** Files were written under their final names. The telemetry's name was looked at only if there was telemetry, and only afterwards.

**Fix.** A file is written as `NAME.XXXXXX.part`, and renamed once it is checked and synced. Both names must be free before anything is saved.

**Tests.** `TestAClipHasItsNameOnlyOnceItIsWhole` and `TestNothingIsSavedBesideAnotherFilesTelemetry`.
