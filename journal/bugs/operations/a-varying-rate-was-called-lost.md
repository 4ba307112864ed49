# The history called a varying frame rate lost

**Found by** an independent test of [the fix that caused it](a-dark-picture-was-called-good.md). A camera that went between 30 and 2 frames a second had 9 s of `undelivered` in 40, on a clean link.

**Cause.** Any gap of 300 ms and three usual frames passed for frames that were missing.

**Fix.** A gap alone counts only while the publisher sends padding in place of video. The same file now has none, and the thin uplink still has no `good`.

**Test.** `TestAFrameRateThatVariesIsNoBrokenPicture`.
