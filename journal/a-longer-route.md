# A longer route kept a viewer low for minutes

**How it showed.** In [bad spells](recovery.md). A route grew by 80 ms each way, and the viewer had its layer back only after more than two minutes.

**The cause.** The extra delay passes for a queue, and is written off at a third of a millisecond a second. A probe stops at 40 ms of queue, so each stopped at its first report.

**The fix.** After searches in vain, a delay that is level and loses nothing is the prober's zero. Without those two conditions it probed beside a download too, and `rfc8867/5.6-long-tcp` froze more often.

**The cost.** None that was measured. The layer is back after about 20 s. It is still lost at the change.

**The test.** `TestALongerRouteDoesNotKeepAViewerLow`.
