# A test took a replaced decoder for a caller that was kept out

**Found by** CI, once, on a host with a load of 140 on 32 cores.

**How it showed.** `TestCallersThatStopBeforeTheirKeyKeepNobodyOut` found "it gave no picture for too long" in the log, 4.5 s after the agent had begun to listen.

**Cause.** Every wait before a first picture is 20 s, so the drone had been let in. It was the 3 s between two pictures that ran out, and the picture was back 1.5 s later. The log has the same words for both.
Why no picture came for 3 s is not known. It did not happen again in 48 runs of the test on that host, nor in 780 starts of a decoder.

**Fix.** The test now asks what it means: that the drone's first unit came on the agent's first try. It fails if any try is given up before that, for whatever reason.
