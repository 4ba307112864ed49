# One lost SYN put a WebSocket on the metered path

Found by an independent test of two modems.

**How it showed.** With 3% loss on the free path, all of a WebSocket's video was on the metered one at one look in 16, and stayed there.

**The cause.** A metered modem joins a race after 300 ms. The kernel repeats a lost SYN, or its answer, only after a second.

**The fix.** Beside a metered modem, a free one dials again after 75 and 150 ms, unless it has been answered. Up to a round trip of 150 ms all three must now be lost: by arithmetic, one dial in 5,000 at that loss.

**The test.** `TestALostSYNPutsNoConnectionOnAMeteredModem`.

**The cost.** From a round trip of 75 ms, such a client sends one or two SYNs that it then resets. A rescue takes no longer.
