# Bug 39: viewers with one address never left a base layer of 100 kbps

Found by the review of the relay.

**How it showed.** Two viewers behind one address and 100 Mbps had the base layer for the whole run.

**The cause.** A crowd climbs only by ramps, and a viewer sat out one that had already passed its base layer. A ramp begins at 100 kbps and is planned 150 ms later, so it had always passed one of under 121 kbps.
A viewer who knew of no neighbours had the same test, and so could never find any, nor clear a suspicion by a ramp.

**The fix.** Both take part from 150 kbps at the least (`rampFrom`, in `share/plan.go`).

**The cost.** Nothing changes for a base layer above that. The viewers who now climb are sent 3 to 4% padding, as other small crowds are.

**The tests.** `TestAViewerOfAThinBaseLayerTakesPartInRamps` fails for both kinds of viewer without the fix. `regressions/crowd-on-a-small-base.yaml` and `thin-base-layer-in-a-crowd.yaml` hold on seeds 1 to 20.
