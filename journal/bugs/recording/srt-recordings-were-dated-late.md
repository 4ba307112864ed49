# SRT's recordings were dated late by its latency

**Found by:** an independent test of plain use, as a lead.

**How it showed.** A flight with 2 s of latency was dated 2 s after its frames reached the agent. And frames of a pipe that were over 4 s late were cut into a piece for each flush.

**Cause.** A frame was dated as it left SRT's buffer. A layer's frames were dated rightly, but their silence was measured from that date.

**Fix.** A unit says how long it was held at our end. That is taken off its date, and silence is measured without it.

**Tests.** `TestWhatWaitedAtOurEndIsDatedByWhenItCameThere`, `TestAUnitSaysHowLongSRTHeldItAndWhenItsConnectionEnds`.

**Cost.** None. What is already recorded keeps its dates.
