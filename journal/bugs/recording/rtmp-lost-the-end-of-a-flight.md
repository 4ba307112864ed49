# RTMP lost the end of a flight

**Found by** an independent test. A gateway was held up for the last 3 s of a flight, and the last 43 frames, which were in its socket, were not recorded. With no fault, a pilot of 4 Mbps on a thinner link lost its last frames too. The exit status was 0.

**Cause.** An acknowledgement went out every 512 KiB. If it could not be written, the reading ended. If the pilot had closed its socket, the pilot's kernel answered with a reset, and destroyed the video that it still held. A far pilot's pings, every 2 s, did the same.

**Fix.** No failed write ends the reading. A caller is told of a window of 2 GiB as it is let in, and is acknowledged only if it asks for a smaller one, or stops for 300 ms at the end of a window of 2.5 MB, which is what the library first tells it. Pings are sent when the link's queue has shrunk, and otherwise at doubling intervals, and never while the queue has grown.

Leaving acknowledgements out altogether would have stalled encoders that keep to a window. Sending them only in a gap between pictures fails on LTE, whose backlog has gaps too.

**Tests.** `TestRTMPIsReadToItsEndThoughNothingCanBeWritten`, `TestAnRTMPCallerIsAcknowledgedOnlyIfItWaitsForThat` and `TestAFarRTMPCallerIsSeldomPingedAndNeverWhileItsQueueGrows`.
At 4 Mbps through a token bucket of 3.7 Mbps, ffmpeg had 582 of 600 frames recorded before and 600 after. GStreamer's `rtmp2sink` had 573 before. It had 596 and 600 while one stop of 300 ms was enough to turn acknowledgements on for good, as a thin link's own stall can, so that now takes two.

**Cost, and what is left.** An encoder that keeps to the first window, and never says so, stops twice for 300 ms. One that insists on acknowledgements can still lose its kernel's queue to one, and so can a server that we pull from.
