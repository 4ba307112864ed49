# A flaw fixed the first piece's date too soon

**Found by:** a test of pauses among B-frames.

**How it showed.** A connection began 2 s late, and caught up after 8 s. A pause or a loss meanwhile made the video before it a take of its own, dated 2 s late.

**Cause.** A piece with a flaw ended at its next keyframe, and a finished piece keeps its date. B-frames had nothing to do with it.

**Fix.** A connection's first piece goes on for as long as its name has room for its flaws. A piece can list several losses.

**Tests.** `TestPausesAmongBFramesWithinAQueueAreDatedRightly`, `TestLossesWithinAQueueAreDatedRightly`.

**Cost.** None known. A queue that outlasts the first piece still gives two takes.
