# An edge stayed dark beside the cluster's spare

Found by an independent test of the core. 244ad1e0 has it too.

**How it showed.** The source of an edge's camera stopped, and its agent stayed connected. The cluster showed its spare. The edge listed that spare, and its viewers had no picture for as long as it lasted. A late source did the same.

**The cause.** An edge set the cluster's publisher against each of its own that was *heard*. Everywhere else only those count that have sent timely video in the last 1.5 s.

**The fix.** That rule now holds there too. The relay that has only the camera's standby goes by when its peer last had video.

**The tests.** `TestAnEdgeShowsTheClustersSpareWhileItsOwnCameraHasNoTimelyVideo` and `TestAnEdgesStandbyRelayShowsTheSpareOnlyOnceItsPeerHasNoVideo`.
On real processes the edge listed the spare 3 to 4 s after each of two stops, and showed it. Its own camera was back within 2 s of the source's start. A spare that began 12 s after the stop was shown too.

**The cost.** The spare's video crosses the edge's link meanwhile.
