# SRT lost the end of a flight

**Found by** independent tests of recording and of plain use. With a latency of 2 s, the last 60 of 300 frames were missing, and no hole was listed.

**Cause.** The library empties its receive buffer as a connection ends.

**Fix.** It has no option for that, and takes no socket of ours. But it calls its logger first, and goes on delivering meanwhile. So our logger waits there until the buffer has been read (`ingest/srt_end.go`). A fork of the library would have been more to keep.

**Tests.** `TestWhatSRTHoldsWhenItsSenderClosesIsRead`, which also fails if the library stops logging there.

**Cost, and what is left.** The first version kept the agent's port busy during that wait, so a flight that began at once was refused, and a gateway cut the wait short at a redial. The port stays open between calls (`ingest/srt_port.go`), and the wait outlasts a redial, or a stop, by up to 5 s: `TestAnSRTFlightMayBeginWhileTheLastOnesEndIsHeld`.
