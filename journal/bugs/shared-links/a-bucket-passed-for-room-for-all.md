# A policer's bucket passed for room for a whole crowd

Found by developers, in the simulator.

**How it showed.** Four viewers shared a policer of 43 Mbps. Every 40 s or so they took a layer of 12 Mbps, and lost it when the bucket was empty.

**The cause.** A ramp that reaches the top layer's edge counts against there being a crowd, since there is then room for all. Behind a deep bucket every ramp does. So the evidence ran out, and each viewer probed alone.

**The fix.** Where ramps have met a policer, it is the policer's rate that must reach the edge.

`faster-crowd-on-a-policer` broke on 11 of seeds 1-12, and now on none of those, and on 2 of the next 28. Those two were not traced, and the scenario is still open.

**The test.** `TestWhatAPolicersBucketLetsThroughIsNotRoomForAll`.

**The cost.** They go on with their ramps, so their padding is 66% of the video, where it was 55%.
