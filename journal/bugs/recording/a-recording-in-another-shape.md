# The page of recordings showed another shape, frame or take

**Found by** an independent test of the pages.

**How it showed.** An upright camera was 3.2 times too wide. A reload just after a step showed the frame before it, and a reload after choosing a take showed the other take.
A download could ask for a take while the chooser was hidden.

**Cause.** The canvas was stretched to its frame. The address was written once a second, and had no take. Takes were offered only for the time on the screen.

**Fix.** The canvas keeps its shape. The address is written at each change, at most every 120 ms for Safari's sake, with the take and the marks. Takes are offered for the marked time too.

**Tests.** `TestThePageOfRecordingsKeepsItsPlace`, `TestStepsCrossAHoleAndNoneIsLost` for the shape, and `web/test/recordings.test.js`.
