# An edge showed the earlier of two equal publishers

**Found by** developers, as the rest of [a higher rank that was hidden](an-edge-hid-a-higher-rank.md).

**Cause.** A Supply did not say when its publisher began.

**Fix.** In a cluster that knows of an edge, it gives the holder's age, also of one with no name, and relays pass that on. The edge's relay that has the camera compares the two. The other goes by that one's claim, since they might order two close beginnings differently (`relay/edgerival.go`). The edge also looks for namesakes as soon as the cluster's list comes, which is 2 s sooner.

On real processes, with and without forwarding, both of the edge's relays named the latest of three through a cut, its healing, a kill and each stop.

**A test of the fix** found that the cluster no longer called the name contested, since the edge stops forwarding a camera that has given way. The camera's relay now names it by the word in the edge's pull, if that edge may publish the name (`TestTheClusterNamesACameraThatGaveWayOnAnEdge`). An edge that pulls only by way of another region's relay is not heard so.

**Not taken.** To give the age in every cluster. It would add 60 bytes to each Supply for nothing.

**Tests.** `TestAnEdgeShowsTheLaterOfTwoEqualPublishers`, `TestAnEdgesRelayGoesByItsPeerWhichHasALaterPublisherStill`, `TestAClusterWithAnEdgeSaysHowOldAPublisherIs`.

**Cost.** Those on site then watch over the link, and are without a picture for under 2 s if it fails. The edge finds a publisher that begins in the cluster by its list, so some seconds later. Beside a cluster that is not upgraded, it shows its own.
