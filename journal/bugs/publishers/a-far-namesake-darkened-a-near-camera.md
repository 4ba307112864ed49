# A far namesake darkened a camera that was near

Found by an independent test of the core. On an edge it came with [the rule that the later of two equals is shown](../edges/an-edge-showed-the-earlier-of-two-equals.md). In the cluster 244ad1e0 has it too.

**How it showed.** A vessel was 600 ms from the cluster. A camera was watched live on one side, and a later one of that name began on the other. It took the name, and those viewers were dark for good.

**The cause.** A late publisher gives way, but only its source's own delay was counted, and not the way to the relay.

**The fix.** A publisher or a pull whose least round trip of the last 10 to 20 s is 300 ms or more counts as late when a name is contested. That goes for a far camera that dials the cluster itself too. Alone, it has the name as before, for delayed viewers.

**The tests.** `TestAnEdgeKeepsItsOwnCameraBesideALaterOneThatIsTooFarAway` and `TestALaterPublisherThatIsTooFarAwayTakesTheNameOnlyFromOneThatHasStopped`.

**The cost.** Delayed viewers get the near publisher too, even if the far one has the higher rank, as they do beside a late source.

**A fault beside it,** found by the same tester. At an edge, a far spare took the name from a camera that was only late, so the crew were told of distance and not of their source.
To let it step in only for one that had stopped still gave the wrong reason for 7 s, since the camera stalled before it was late. So a far one never displaces a camera that is connected to the edge (`TestAFarSpareDoesNotHideWhyAnEdgesCameraIsDark`). Delayed viewers there go without it meanwhile.

A namesake that is nearer can still be too late, on [a link that is too thin](../edges/a-thin-namesake-darkened-an-edge.md).
