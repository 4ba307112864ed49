# Bug 52: a forbidden layer was kept for good behind a policer

Found by the audit of tests and documents and the search in simulation.

**How it showed.** With 4 ms of jitter behind a policer of 3.9 Mbps, a viewer held the top layer to the end, on 3 seeds of 80. On a WebSocket they all do.

**The cause.** A lump of jitter in one fast cluster passed for a queue at 8.7 Mbps. A queue ends the search for a bucket, and nothing probes past the top layer's edge, so nothing looked again.

**The fix.** A queue that only one search has seen, through 2 ms of noise or more, lapses after 6 s with what it proved (`capacity/doubt.go`). And a ramp vouches for a layer only if a bucket has been searched for that far.
No forbidden layer is now kept on seeds 1 to 80. One seed breaks `right_layer` by two freezes.

**The cost.** One more search for such a viewer. Padding in `noisy-links` rose from 1.5 to 1.8% of the video, with [the other fixes](bug-34-other-ways-to-stay-low.md#the-cost).

**The tests.** `TestAQueueThatOneSearchSawThroughJitterLapses` and `regressions/jitter-passes-for-a-queue.yaml` fail without the fix.

**Over TCP** the window ends a search before any bucket is empty. A layer that does empty the bucket [is now left](../tcp/a-websocket-behind-a-policer.md), and any other [is sounded](../tcp/a-policer-under-a-websockets-layer.md).
