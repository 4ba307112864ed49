# A stated egress took the seat of a viewer who hopped

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** A relay was at 82% of its `--egress`, with no fault. A viewer who changed camera, or was silent for 3 s, was told "this relay is full" for good.

**The cause.** A relay keeps its viewers up to 85%, but seats one only under 75%. Between the two, whoever let go of a seat could not have it back.

**The fix.** A seat that has been vacated in the last 3 s is free, unless the relay has lowered layers. It is not announced as room, so newcomers still go to peers first. The silent viewer is also covered by [the seat that is lent for a failover](egress-left-viewers-dark.md).

Knowing the viewer by its token was considered. A team may share one token, and an open relay has none.

The first version kept the seat in that case too. An independent test of it showed that newcomers then passed lent seats on for ever, and the layers never came back. `TestARelayThatHasLoweredLayersForItsEgressPassesNoSeatOn` holds that. So a hop can still be refused while layers are lowered, which is among the known issues. To mend both, an offer would have to say that it is a hop.

**The test.** `TestAViewerWhoHopsKeepsItsSeatUnderAStatedEgress`. A newcomer who is waiting may take such a seat first, as on a relay that is full by `--capacity`.
