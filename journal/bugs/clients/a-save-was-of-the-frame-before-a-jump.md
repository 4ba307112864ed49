# A save was of the frame from before a jump

**Found by** an independent test of the pages.

**How it showed.** On High, J and then S 0.4 s later saved the frame from before the jump, in two tries of three.

**Cause.** `Review.snapshot` took the frame on the canvas while the one that was asked for was still being decoded. Sharpen, Mark and Point did the same.

**Fix.** A snapshot waits for the last move, and later moves wait for the snapshot. If that frame cannot be had, nothing is saved, and the page says so.

**Test.** `TestASaveThatFollowsAJumpIsOfTheFrameThatWasJumpedTo`.

**Cost.** None.
