# A still at an edge froze other cameras' viewers

Found by an independent test of the clients.

**How it showed.** On an edge's link of 1 Mbps, four stills of one camera froze the viewer of another six times, for 17.9 s in all.

**The cause.** A still was paced on the camera's link and on the viewer's, and written at once on the links between relays.

**The fix.** The edge asks the relay that it pulls from, whose reports show the link's queue. That relay sizes the still by the room, and paces all stills to one edge together. The camera's relay does the same toward another region. The same script then showed one freeze, of 0.29 s.

**What failed first.** With pacing alone, 60 kB took 9 to 13 s, and `best` over a minute. The pulls probed for their withheld layer every second or two, each probe filled the link, and the still gave way to that queue. They now probe every 20 s beside a transfer: 3 to 6 s, and 30 s for 860 kB.

**The tests.** `TestAStillIsPacedOnAnEdgesLinkWhileThatCarriesVideo` and `TestATransferBesideAPullFreezesNothingAndGetsMostOfTheRest`. The way between regions has the same code, and was not run on real processes.

**The cost.** On a wide link a still starts from 100 kbps, which adds a second or two. During one, a withheld layer can come back 20 s later.

**What was left,** and is [paced now](../telemetry/a-still-froze-another-relays-video.md). A relay that sent no video that way had no measure of the link.
An edge's relay that pulled nothing asked any, though the other of the pair was pulling. They now tell each other whom they pull from (`TestAnEdgeAsksForAStillWhereItsOtherRelayGetsVideo`), so that leaves the way between regions, and video that begins during a still.
To pace with no measure was not taken: a rate that grows unchecked protects nothing, and a fixed one of 100 kbps makes 500 kB take 40 s.

**A bug of the fix.** An independent test paused the relay that the edge had asked, and the still failed after 30 s. The edge watched only for a change of the camera's relay, which to it is always the cluster. It now also asks anew when the relay that it would ask has changed: `TestAStillAtAnEdgeLeavesARelayThatHasStoppedAnswering`.
