# A WebSocket behind a queue of a few packets stayed low

Found by a simulation. It is what was left of [bug 34](../layers/bug-34-other-ways-to-stay-low.md).

**How it showed.** On links of 5 to 8 Mbps with 3 to 6 ms of queue, viewers had a good picture 45% of the time, and changed layer 8 times a minute.

| Cause | Fix |
|---|---|
| What waits for TCP's window leaves in bursts, and the feed's clumps grow because no report shows a loss. Each burst halves the window | The feed paces evenly, and writes a packet only when the kernel holds none, for as long as that stops the losses (`feed/brittle.go`) |
| After a loss the window takes seconds to grow, so one cluster read the window, and a fast one halved it again | Clusters at hardly more than the edge follow each other for up to 7 s (`probe/patience.go`) |
| Four keyframes that waited for repairs had the layer withheld for 5 minutes | They are forgiven when this help begins |
| The packets that had waited for a repair passed for a link's batches | They do not count as noise |

**Tried, and left out.** At first these held from a connection's first losses. With 0.5% of loss by chance, good picture then fell from 95.0% to 91.4%, and `only-tcp-faults` broke.
So they wait until the viewer has been low for 7 s, or 1,800 packets in a row have got through (`feed/cramped.go`).

**The tests.** `websocket-on-a-short-queue` broke `right_layer` on all of seeds 1 to 20, and now breaks no promise on any.
`TestAFarWebSocketIsGivenTimeToOpenItsWindow` fails without the second fix, and `TestARepairWithNoQueueBeforeItDoesNotMakeALinkSeemNoisy` without the last.

**The cost.** In that scenario all is better: 2,979 kbps for 900, padding of 10.9% for 19.4%, and frames 229 ms old at p99 for 313. The first climb can take 29 s, with a freeze on the way.
For ten minutes after a loss such a connection is sent no clumps, and the feed may look at it every millisecond; what that costs in CPU is not measured.
A viewer who loses by chance, and stays low, is paced evenly until that is seen not to help.

**What is left (open).** `websockets-share-a-short-queue` is still expected to fail. None of this has been run on a kernel's own TCP.

On links that lose 0.5 to 1% by chance it [costs one or two points of good picture](a-policer-under-a-websockets-layer.md).
