# One thin camera took the top layer from a whole edge

Found by an independent study of edges in the simulator.

**How it showed.** Somebody opened a camera that had only its base layer, because another edge's link was thin. Everybody on site fell to the middle layer, on an idle 300 Mbps.

**The cause.** `Rung.Withheld` is passed down the chain, and did not say which link had no room. The edge took it for its own shortage, and shared that out.

**The fix.** A sender on an edge's link marks what was withheld before it as `Earlier`, and the edge does not count that. To clear `Withheld` would have done too, but viewers are told by it why their picture is small.

**The test.** `TestOneThinCameraTakesNoLayerFromAnEdge`. On real processes the other camera's viewer had the middle layer before, and the top one after.

**The cost.** One more optional field in a Ladder. An edge that pulls from an older relay keeps the bug.
