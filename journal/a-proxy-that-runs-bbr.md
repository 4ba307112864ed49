# A viewer's own proxy runs BBR (open)

Found by the check of the promises on real processes.

**How it showed.** WebSocket viewers on clean links went through an HTTP CONNECT proxy, on a host whose congestion control was BBR. Their layers changed every 10 to 20 s, and a viewer was low for 40 to 80% of the time, in 4 runs of 4.
With Reno on the proxy that was so in none of 3.

**Likely cause.** The relay [gives its own connections Reno](websocket.md), but the last leg is the proxy's. Every ten seconds BBR sends four packets a round trip for 200 ms, and the rest waits in the proxy. To the relay that is a link that has fallen,
so it steps down; and when that comes again and again, it waits longer before each climb. A simulated link that dips just so does the same: 69% of frames are not of the top layer. The real runs were not traced further.

**No fix was tried.** While the dip lasts, nothing tells it from a real fall, in which to keep the layer is a freeze. A feed would have to learn the rhythm, and ride out a dip that is due. That is a new mechanism, and BBR's pacing of keyframes and probes would remain.

**Test.** `TestAProxyThatRunsBBRCostsAWebSocketNoLayer` is expected to fail. The simulator has no proxy, so it has only the dips.
