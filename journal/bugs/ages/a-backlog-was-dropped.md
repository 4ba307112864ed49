# A delayed picture lost a stalled pilot's backlog

Found by an independent test of the clients.

**How it showed.** With a delay of 5 s, stalls of 2 s, and 1.5 Mbps of layers on an uplink of 2.2, the picture moved 87% of the time. Live viewers lost 3.1 s to each stall.

**The cause.** The grace ended 400 ms after the last late frame was written, and all that the uplink had yet to send was dropped.

**The fix.** The grace lasts while the unsent backlog shrinks. The base layer's goes first, and the relay keeps live viewers off a layer that is still catching up. A backlog is sent only into a queue of under 40 ms.

| on real processes, one run each | delayed picture moves | a stall costs live viewers |
|---|--:|--:|
| before | 89% | 2.9 to 3.4 s |
| the grace, and the base first | 92% | 3.5 to 6.5 s |
| and the short queue, and the ceiling for live viewers | 99.2% | 2.5 s |

The second row passed in virtual time. On Linux's shaper the backlog overflowed a queue of 100 ms, and live viewers waited on the layer that was behind.

**The tests.** `TestADelayedPictureGetsAStalledSourcesBacklog` and `TestALiveViewerLeavesALayerThatIsCatchingUp`.

**The cost.** Live viewers of a camera that is also watched delayed are on the base layer for some seconds after a stall.
