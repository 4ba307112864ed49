# KLV in RTSP led its picture

**Found by** an independent test of the clients and telemetry. Each of 558 frames had a position that was measured 200 ms after it.

**Cause.** KLV was given the timestamp of the last picture that had come.

**Fix.** Its own timestamp is put on the video's clock by the two streams' sender reports, at the rate that the SDP names. With no reports, or no timestamp in MPEG-TS, it goes only with pictures that were captured after it came.

**Tests.** `TestKLVInRTSPGoesByItsOwnTimestampsBesideSoundOfItsPayloadType` and `TestKLVWithNoTimestampGoesWithNoPictureThatWasCapturedBeforeItCame`.

**Cost, and what is left.** KLV with no timestamp trails its picture by the link's delay, and its age says so.
