# A flight on another card was a hole

Found by an independent test of the operator's tools.

**How it showed.** One agent flew with card A, then B, then A. Until B was uploaded, the store listed its time as a hole, and a clip of it was 404. Somebody who believed that would wipe B.

**The cause.** A run took its directory's newest piece for the last that was recorded anywhere.

**The fix.** The machine notes which run last recorded each camera. If the directory's newest piece is of another, the gap is not known.

Calling every restart's gap not known, as a gateway does, would have thrown away the true answer of every agent with one disk.

**The test.** `TestAFlightOnAnotherCardIsNoHole`.

**The cost.** One small file outside the directory. Where that cannot be written, or another machine has the same camera's name, a gap is still one recorder's word until the other pieces are uploaded.
