# HLS stayed with a rendition that had ended, or whose neighbour had another key

**Found by** two independent tests. When the best rendition wrote `EXT-X-ENDLIST`, the other was never taken. Nor was it if each had an `enc.key` in its own folder. The rest of the flight was not recorded, with status 0.

**Cause.** The follower did not look at other renditions once its list had ended. It kept a key by its URI as the playlist wrote it, and so tried the other rendition with the wrong one.

**Fix.** A rendition that has ended and been read counts as starved at once. One that ends soon after it is read too. Keys and initialization sections are kept by their resolved URLs.

**Tests.** `TestARenditionThatHasEndedGivesWayToOneThatGoesOn` and `TestEachRenditionIsDecryptedWithItsOwnKeyOfOneName`.

**The first fix made a new bug,** which an independent test found: at an ordinary end, a lesser rendition with other numbers that lagged by 4 s was taken, and its last seconds were recorded again. Such a rendition is now taken only once it has grown by over ten segments (`TestARenditionWithOtherNumbersIsTakenAfterTheEndOnlyIfItDoesMoreThanLag`). If it truly outlasts the best by less than that, its last segments are not read.

**Cost.** After a flight, each rendition's playlist is fetched twice in a segment's length, as during a stall.
