# A pull does not get through a narrow path

**Found by** an independent test of the core. Behind an edge's link that lost UDP packets of over 1,200 bytes, viewers had 82 of 300 frames.

**Cause.** A publisher cuts smaller packets, and a viewer goes to a WebSocket. A pull passes packets on as the camera cut them.

**No fix has been tried.** It needs a pull to split and join datagrams, or a path's size to reach the publisher, which a stock encoder would ignore. `TestAPullCrossesAPathThatLosesLargePackets` is expected to fail.
