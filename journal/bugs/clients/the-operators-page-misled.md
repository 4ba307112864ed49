# The operator's page showed no loss, too many viewers, and no cause

**Found by** an independent test of the pages.

**How it showed.** A viewer who lost 15% of packets had "Loss 0%" in 35 of 110 samples. For 3 s of a drain, two viewers were four, of whom two were "Sent no video". The viewers of a relay that was killed had only "Not known". On a phone, a viewing of 11 periods showed two and looked complete.

**Cause.** The column showed the policy's own tally, which `Loss.Forget` clears at each step down. A relay that drains counts a viewer until it finds that the viewer has left. The page had the dead relay's gap, but did not set it beside the viewing.

**Fix.** `Loss.Shown` is a tally of the last second that only people read, and the page adds a heavy loss to a viewer's reason. Sessions without video that a draining relay may account for are shown apart, as "May have moved". A time with no record names the viewer's relay, if that has a gap then. The relay gives that reason, so the API and the CSV have it too. A phone shows all periods.

**Test.** `TestAHoleIsPutDownOnlyToTheViewersOwnRelay`, a further check in `TestAViewingIsOneRowAfterItsRelayHasDiedAndItsViewerHasLeft`, `TestTheLossThatPeopleAreShownOutlastsWhatThePolicyForgets`, and `TestTheOperatorIsToldOfViewersWhoseRelayDrainsOrHasDied`, which changes a real relay's answers to be of those moments.

**Cost.** 32 bytes for each viewer. Each relay's count of viewers in the API is as it was, which `TestTheRelaysOwnCountsHaveAViewerWhoMovesOnce` shows.
