# A clip's receipt hid its holes

**Found by** an independent test of the pages.

**How it showed.** A clip marked across a stall at which the size changed was saved as two files, each with a green "It has no hole." So was one that began or ended inside a hole.

**Cause.** The page repeated each file's own count, which knows nothing of the time between files, or between a mark and a file.

**Fix.** The page lists the time between the marks before it downloads, and accounts for all of it: holes, what is not known, what only another take has, and what is recorded but in no file.
If takes claim one time between the marks and the bar shows none of that, so that none could be chosen, each is saved.
Listing first errs on the safe side if a piece is uploaded meanwhile. It costs one more request for a download.

**Tests.** `TestAClipThatEndsInAHoleSaysSo`, and `web/test/recordings.test.js`.
