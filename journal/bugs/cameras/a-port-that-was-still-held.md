# A udp:// source's port was still held by its last probe

Found by the tests, once, on a busy host.

**How it showed.** `TestSoundThatNeverComesDoesNotDelayAJoinOverUDP` failed with "address already in use". An agent would have begun its probes again from the first.

**The cause.** Each probe takes the port anew. The last one's socket is closed in the background, and an ffmpeg that is being started holds it for a moment too. Which of those it was is not known.

**The fix.** A port that is taken is tried again for a second.

**The test.** `TestAPortThatTheLastConnectionStillHoldsIsWaitedFor`.

**The cost.** A port that another program has is reported a second later.
