# A name was denied while its two publishers on one edge changed places

**Found by** an independent test of the core. At each change a stock player at another edge got 404. When the holder was killed, complete lists lacked the name for up to 2 s.

**Cause.** An edge closes one run's sessions before it opens the next one's, and nothing expected the name meanwhile. Lists wait for a claim that is withdrawn, but not for one that had run dry.

**Fix.** A relay denies no name for 5 s after an edge that it still heard has ended its session. Lists also wait for a dry claim that was contested.

**What failed first.** The claim had stopped being contested by the time that it was withdrawn, and 34 lists were still short. It now stays so while it is dry, for up to 1.5 s more.

**Tests.** `TestANameIsNotDeniedWhileItsPublishersOnAnEdgeChangePlaces` and `TestAClaimStaysContestedWhileAnEdgeFindsItsHolderGone`.

**Cost.** For 5 s after an edge's camera has stopped, a stock player is admitted, and has no picture.
