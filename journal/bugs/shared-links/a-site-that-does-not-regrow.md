# Without NATS, a site that has failed over does not all climb when its link comes back (open)

Found by the check on real processes.

**How it showed.** 24 viewers at a site of 42 Mbps lost NATS and failed over twice. Their link was halved and restored. In one run of three, ten were still on the base layer 70 s later. In another, six fell a layer some 18 s after a failover, on a host that was up to 43 ms late.

**The cause.** Not traced. One run before the fix for a relay that hears no other had held, but a crowd with no stated capacity had once done the same. In simulation that fix made it no worse: one viewer is low on 2 seeds of 12.

**The fix.** None has been tried.

**The test.** `site-regrows-after-a-failover`, expected to fail. It shows one viewer that stays low, and not the fall.

**The cost.** None.
