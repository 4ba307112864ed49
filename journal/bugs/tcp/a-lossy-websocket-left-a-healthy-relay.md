# A lossy WebSocket left a healthy relay, while video came on its subflows

Found by an independent check of the promises, once in 61 failovers.

**The cause,** as far as the simulator shows. Every connection had a `TCP_USER_TIMEOUT` that ends with the lease, so that a paused relay's kernel repeats no video. The first connection had it too when it carried only control messages. A few losses in a row ended it, and the session with it.
At 2% loss both ways and with no fault, that happened once in 480 viewer-minutes. The record of the real case was not kept, so it is not proved to be this.

**The fix.** While a session has subflows, and its first connection has held no video for 400 ms, that connection may repeat for 30 s. It has the lease's timeout back before any video is written to it, so one feed holds as before.

**The tests.** `TestTheKernelGivesUpWithTheLeaseUnlessTheVideoGoesBySubflows`, on Linux's kernel, and `TestOnlyConnectionsWithVideoGiveUpWithTheLease`.

**What is left.** In the same runs 30 first connections were reset because they did hold video: 15 at a lapse of the lease, and 15 when a frame was due, all with fewer than three subflows open. Nothing else takes video back from a kernel.
