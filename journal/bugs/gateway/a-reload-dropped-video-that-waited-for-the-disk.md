# A reload dropped the video that waited for the disk

**Found by** an independent test of the operator's tools.

**How it showed.** The disk was full, and the operator reloaded the gateway. The old process exited 10 s after its pilot had landed, though it had two hours, and 828 of 1,200 frames were lost. No alert fired.

**Cause.** A drain counted only calls. The recorders were closed after the process had last told its siblings its status.

**Fix.** A replaced or draining process stays while it has unsaved video, for all its time (`gateway/drain.go`). A loss at the close is told to the siblings (`Gateway.CloseRecorders`).

**Test.** New rows of `TestADrainEndsWithItsLastPilotOrItsTime`.

**Cost.** With a full disk, SIGTERM takes all of `--drain-for`.
