# SRT dropped video that had arrived

**Found by** an independent test. A gateway with a pilot of 8 Mbps was held up for 2.5 s. Every packet reached its socket, but 34 to 55 frames were missing or garbled, and the exit status was 0. The agent did the same.

**Cause.** The library has three queues of 1,024 or 2,048 packets between the socket and its reader, and drops what finds one full. A call that the agent had let in, and had no stream for yet, lost all but 1,024 packets, and those too if it ended.

**Fix.** [We read the socket, and wait for room](../../decisions/cameras/srt-backlogs-and-drift.md). Packets that are due go to a queue of our own, from the moment a call is let in, which is read to its end after the connection has closed. What is dropped all the same is told as a loss.

**Tests.** `TestAnSRTBacklogWaitsInTheKernelWhileTheLibraryIsBehind` and `TestWhatSRTHasAcknowledgedWaitsForItsReader`.

**Cost.** A connection whose reader has stopped may hold 16,384 packets, or about 24 MB. Off Linux the library still reads its own socket, and what it drops there is told as a loss.
