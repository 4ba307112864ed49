# An edge could begin nothing once the relays of its `--upstream` were dead

Found by an independent test of the core.

**How it showed.** The zone of both named relays was killed. What was running failed over to the other zone. But no new camera was pulled or forwarded, and the list had none of the cluster's.

**The cause.** Only the follower of revocations learnt of the cluster's other relays.

**The fix.** It now says who answers. While every named relay fails, the last four others to answer take their place, for pulls, forwarded cameras, reports, lists and deposits. The tester's script passes.
To add all relays for good would send cameras to far regions, and after an outage of the link could spend a minute on addresses that the edge cannot reach.

**The test.** `TestAnEdgeUsesOtherRelaysOnlyWhileAllThatItWasGivenFail`.

**What is left.** An edge with `--open` follows no revocations, and one that restarts meanwhile has forgotten the others.
