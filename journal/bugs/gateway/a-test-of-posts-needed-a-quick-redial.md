# A test of posted positions needed a quick redial

**Found by** a run of the package's tests on a busy host.

**How it showed.** `TestAPositionOutlastsARedialOnlyByTheKeyThatPostedIt` failed once in about fifteen runs, and never saw its position.

**Cause,** by its log and by reading. A position is stale after 2.5 s, and is then not sent. The new call's first picture came about that long after the post.

**Fix.** The test posts and redials until a new call shows the position. It still posts only before each redial, and it fails if a redial forgets what was posted. The product is unchanged.

**Cost.** None.
