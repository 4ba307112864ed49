# A camera that could not leave a dead proxy was seen nowhere else

**Found by** an independent test of the core: [a stock encoder stays](../failover/a-camera-that-nobody-could-pull.md) on a relay whose proxy is dead. So does one of ours that a viewer holds there,
or that [rests between two pleas](../failover/only-tcp-of-the-cameras-relay.md). Viewers on other relays were dark for as long as that lasted.

**Cause.** A pull needs only UDP, but its offer went only by HTTP.

**Fix.** Once a camera has been missing for 1.4 s, the same request also goes over the two relays' direct session, with the same credential and to the same handler (`server/meshhttp.go`, `pulloffers.go`). The first answer is taken.
A plain player that comes back from the dead proxy is kept once that pull has video.

**What we did not do.** To offer that way at once would be a second quicker. But then no plea would ever move a camera off such a relay, and its stills, and each plain player's first try, would go on failing.

On real processes, a viewer of ffmpeg's WHIP whose relay's HTTP port was cut had a picture in 2.5 s, for never.

**Tests.** `TestAStockEncoderIsSeenThoughTheProxyOfItsRelayIsDead`, `TestAPlainPlayerIsKeptWhereAStockEncoderIsPulledFromBehindADeadProxy` and `TestAPullIsOfferedByTheMeshOnlyOnceHTTPAndAPleaHaveHadTheirTime`.

**Cost.** A new kind of record, which an older relay passes over. A peer that takes 1.4 s to answer gets up to 20 offers a second twice.

**What is left.** The simulator's shell has no such way, so its tests show relays without a direct session. `TestAWebSocketIsBackInTimeThoughCutsOfTCPFollowItsCameraWithinSeconds` is still expected to fail there.
