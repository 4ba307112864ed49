# What SRT holds is lost when the recorder stops

**Found** by reading the code, and then shown on real processes.

**How it showed.** An agent with an SRT latency of 3 s was sent 9 s of video, and then SIGTERM. It recorded 176 frames, which is 3 s too few, and exited with 0.

**Cause.** The stream ends with the program's context, and the library then throws away its receive buffer. `drainSRT` waits for that buffer only when the sender hangs up.

**Fix.** None yet, and none was tried. The connection, its listening port and the recorder all end with that context, in the agent and in the gateway. Each would have to outlive it by the latency.

**Test.** `TestWhatSRTHoldsWhenWeStopIsRead` is expected to fail.
