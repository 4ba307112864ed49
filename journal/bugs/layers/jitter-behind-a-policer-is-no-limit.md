# Jitter behind a policer passed for its limit

Found by a simulation.

**How it showed.** After other traffic had filled a policed link with jitter for 2 s, some viewers had the top layer back only after more than 30 s.

**The cause.** Jitter delays packets more when they are closer together, so a fast cluster gained a little delay. That slope was read as the link's end, and the next search was 12 s later.

**The fix** (`capacity/weigh.go`). Where a policer is known, a cluster that lost nothing and gained less than the margin of noise sets no limit.

**The test.** `policer-slow-climb`, in `TestThePromisesHoldWhereABugWasMended`. `right_layer` broke on 10 of seeds 1 to 20, and now breaks on none. Seed 16 breaks `base_flows` at the fall itself.

**The cost.** None there: 2,932 kbps for 2,873, padding of 12.6% for 13.4%, and frames 168 ms old at p99 for 169. A queue behind a policer must now grow past that margin to be seen by a probe.
