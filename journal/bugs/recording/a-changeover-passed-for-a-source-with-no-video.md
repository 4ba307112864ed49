# A changeover passed for a source with no video of its own

**Found by:** a review of the fix for stalls.

**How it showed.** While a new call to a stalled camera was shown live, its units waited for what the old call might have queued. The agent then logged that nothing was being recorded, and exited with 1. With `--codec h264` it recorded its top layer too, so two takes claimed that time.

**Cause.** The recorder took 4 s with pictures and no units to mean that the source has none.

**Fix.** Each picture says whether its connection gives units.

**Tests.** `TestPicturesThatOutrunTheirUnitsAreNotCalledLost`.

**Cost.** None.
