# The page said "Saved" of files that Chromium had dropped

**Found by** an independent test of the clients. A source changed its size every 2 s, so a clip was 15 files. Ten reached the disk.

**Cause.** Chromium drops a page's downloads past ten in a burst, and tells it nothing.

**Fix.** Files are saved a quarter of a second apart. The receipt says how many there are, and that a browser which asks must be answered, since no page can learn that.

**Test.** `TestAClipOfManyFilesIsNotSavedInABurst`. In the first case all 15 now arrive.

**Cost.** That quarter of a second for each file.
