# A slow MJPEG camera with bare newlines was dark

**Found by** an independent test of the fix for [JPEG with no length](jpeg-with-no-length.md). At two pictures a second it had no frame in 35 s.

**Cause.** Its HTTP header's end was sought only as CRLF, so its first part seemed to give no length, and each picture to wait for the next.

**Fix.** Lines may end either way.

**Test.** `TestAPartsLengthIsFoundHoweverLinesEnd`.
