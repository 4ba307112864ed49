# A publisher on a busy host shed its top layer, on a link with room

Found by an audit of the tests, from a still of 360 lines that had failed CI.

**How it showed.** With its wait for the top layer taken out, `TestAnotherFrameIsNeverPassedOffAsAStill` failed once in 72 runs on two busy cores. A trace showed one probe that read 2.2 Mbps, on loopback, with no loss and pairs that showed no limit.

**The cause.** One probe could shed a resting layer. A host that holds up the probe looks the same as a full link.

**The fix.** With no loss, and pairs that show room, a second probe must agree, at least a second later. The test's wait is gone.

**The test.** `TestARestingLayerIsShedForALinkAndNotForABusyMoment`.

**The cost.** Behind a shaper, a resting layer that does not fit is offered for 1.6 s longer after the first viewer comes. If that viewer takes it, it is shed as any layer that flows is. On `survey cameras/shaped-uplink`, seeds 101-160, time frozen went from 0.00% to 0.04% and changes a minute from 0.33 to 0.50, with no promise broken. Of seeds 1-10, one now breaks `base_flows`. To send the second probe at once would shorten that, and was not tried.
