# An edge could begin nothing once the relays of its `--upstream` were dead

Found by an independent test of the core.

**How it showed.** The zone of both named relays was killed. What was running failed over to the other zone. But no new camera was pulled or forwarded, and the list had none of the cluster's.

**The cause.** Only the follower of revocations learnt of the cluster's other relays.

**The fix.** It now says who answers. While every named relay fails, the last four others to answer take their place, for pulls, forwarded cameras, reports, lists and deposits. The tester's script passes.
To add all relays for good would send cameras to far regions, and after an outage of the link could spend a minute on addresses that the edge cannot reach.

**The test.** `TestAnEdgeUsesOtherRelaysOnlyWhileAllThatItWasGivenFail`.

## What that left

An edge with `--open` follows no revocations, and one that restarted had forgotten the others. And the same test of the core found that an edge whose named relays were all cut off from the rest stayed with them: they answered, so none had failed.

**The fix.** The answer to a report names one relay that is not heard, and up to eight spares from as many regions and zones as there are. The edge probes the first, and goes to it if it hears more.
It keeps the spares in its file of members, with the key by which relays on `http://` prove themselves, and probes them while all the named fail. It goes back as soon as a named one hears as many.
The saved key is dropped once a named relay answers, so a restart still forgets a secret that has been changed. The spares are ignored if `--upstream` has none of its former relays.

**The tests.** `TestAnEdgeLeavesAllItsNamedRelaysWhileTheyAreCutOff`, `TestAnEdgeThatRestartsWithItsNamedRelaysDeadFindsTheCluster`, `TestAnOpenEdgeOutlivesItsNamedRelays` and `TestSparesAreOfEveryRegionThoughOneIsSilent`. The tester's script passes.

**The cost.** About 1 kbps inward for each of an edge's relays. With no link, it dials up to eight more addresses every few seconds.
