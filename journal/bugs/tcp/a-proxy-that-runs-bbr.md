# A viewer's own proxy runs BBR

Found by the check of the promises on real processes.

**How it showed.** WebSocket viewers on clean links went through an HTTP CONNECT proxy, on a host whose congestion control was BBR. Their layers changed every 10 to 20 s, and a viewer was low for 40 to 80% of the time, in 4 runs of 4.
With Reno on the proxy that was so in none of 3.

**The cause.** The relay [gives its own connections Reno](../../decisions/tcp/websocket.md), but the last leg is the proxy's. Every ten seconds BBR sends four packets a round trip for 200 ms, and the rest waits in the proxy. To the relay that is a link that has fallen,
so it steps down; and when that comes again and again, it waits longer before each climb. A simulated link that dips just so does the same: 69% of frames are not of the top layer.

**The fix.** While a dip lasts, nothing tells it from a real fall. Afterwards it is plain: with no loss, a queue was served far slower than the video and then faster, all within about half a second (`path/dips.go`).
On a connection that has done so, a queue is not believed until it has outlasted a dip. Each dip is remembered for a minute, up to five. BBR's rhythm is not used, since it differs by version, and a shorter round trip puts the next dip off.

In the simulator that takes 6.6 changes of layer a minute to 1.7, which are the join's and the first dip's.
On real processes, four viewers watched for 100 s through a proxy on the kernel's BBR, at round trips of 30 to 120 ms. They lost the top layer 12 times before, and 3 times after, once each at most.

**The tests.** `TestAProxyThatRunsBBRCostsAWebSocketNoLayer`, which has only the dips, and `TestAQueueIsBelievedLateOnlyOnAConnectionThatHasDipped`.

**The cost.** After a dip, a real fall is noticed up to half a second and two round trips later.

**What is left.** The first dip still costs a layer: `TestAProxysFirstDipCostsAWebSocketNoLayer` is expected to fail. From a round trip of about 80 ms, a dip can make frames late, and so freeze the picture for a moment.
