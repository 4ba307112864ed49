# A test of posted positions needed a quick redial

**Found by** a run of the package's tests on a busy host.

**How it showed.** `TestAPositionOutlastsARedialOnlyByTheKeyThatPostedIt` failed once in about fifteen runs, and never saw its position.

**Cause,** by its log and by reading. A position is stale after 2.5 s, and is then not sent. The new call's first picture came about that long after the post.

**Fix.** Before its one redial, the test gives the first call the same position for each of the next 600 seconds, so that it is never stale. It judges only pictures that were taken after the new call's first. Nor can staleness now hide a position that leaks to another key's call. The product is unchanged.

**What failed.** The first repair posted and redialled until one call showed the position. An independent review found that a redial which lost it only now and then would pass.

**Cost.** None.
