# A drain counted viewers twice, and uplinks went by the whole IPv6 address

**Found by** an independent test of the operator's page, and a review.

| How it showed | Cause | Fix |
|---|---|---|
| For 3 s of a drain, `/api/cluster` had a viewer in the `viewers` of two relays. So had `total`, if the viewer was not among those listed | The old relay keeps the seat for a while, and only listed rows were matched | Each report names its newcomers of the last ten samples, and the players that may have left: those with no video, or all in a drain. The merge takes one that is both out of its old relay's counts and rows |
| On real processes the sum was still double for half a second | The next relay counted the seats that it held for viewers who had yet to come | `viewers` counts the sessions of the sample, as `total` does |
| Viewers behind one IPv6 router were rationed as one uplink, and not listed as one | The list had its own idea of an address | It uses the relay's |

**Tests.** `TestTheRelaysOwnCountsHaveAViewerWhoMovesOnce` is no longer expected to fail, and its draining relay now says so when it makes its report. `TestAViewerWhoHasMovedIsCountedOnceThoughItIsNotListed`, `TestASeatThatWaitsForAnotherRelaysViewerIsNoViewer` and `TestAnUplinkInIPv6IsOfAWholeNetwork` are new. `earlier_test.go` follows the new argument.

**Cost.** About 25 bytes of a report for each such player. A client that does not name its sessions, or that moves to a relay on another page of a large fleet, is still counted at both. If the old relay exits before the next has sampled its viewers, they are in no count for up to a second.

**What is left.** An independent test found that for up to half a second after a drained relay exits, its viewers are in no count, until the next relay's sample. `total` had that gap before, in 3 of 10 drains, and had it in 7 of 12 after. The relays' own counts have it since they leave out waiting seats. The fix stays, since the double count lasted 3 s. `TestAViewerIsCountedThoughItsDrainedRelayExitsBeforeTheNextSample` is expected to fail.
