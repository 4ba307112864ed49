# After a draining queue and one stall, the rest of a flight was recorded 12% fast

**Found by** an independent test of cameras.

**How it showed.** A pilot began with a queue of 4 s, which had drained by second 32, and stalled once for 1 s. The recording's times then fell behind by 7.5 minutes an hour.

**Cause.** The first piece took the drain for timestamps that run fast. A piece with a stall inherits that gain, which moved the offset back, so that every later piece seemed to have stalled and inherited it too.

**Fix.** A piece inherits no gain if its frames have kept pace with their timestamps for 3 s (`draft.keepsTime`). The offset then returns to what the frames have shown.

**Test.** `TestAQueueThatHasDrainedLeavesNoGainForAStallToPassOn`.

**Cost.** None found.
