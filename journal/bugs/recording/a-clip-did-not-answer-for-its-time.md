# A clip did not answer for the time asked for

**Found by:** an independent test of the pages.

**How it showed.** Holes at a clip's ends went uncounted, two clips had one name, and a time finer than a millisecond gave different clips from a relay and a directory.

**Cause.** Holes were counted within the file, a name had only the start, and only a relay's query was cut to milliseconds.

**Fix.** Holes are counted over the request, a name has some of the checksum, and every request is cut.

**Tests.** `TestAClipCountsTheHolesOfAllTheTimeAskedForAndHasItsOwnName`, `TestATimeIsCutToItsMillisecondAsItIsForARelay`.

**Cost.** Names are longer.
