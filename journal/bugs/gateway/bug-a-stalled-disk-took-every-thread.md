# A stalled disk ended a gateway of many cameras

Found by an independent test of the operator's tools. A review of the design had noted that idle cameras keep their goroutines.

**How it showed.** With folders of 200 idle cameras, a stall took the gateway from 61 threads to 1,016. Under a limit of 500 it ended, with all that waited in memory.

**Cause.** Five goroutines of each camera look at the disk now and then, and each call that blocks holds a thread.

**Fix.** A fleet's cameras share 32 turns for such looks, and 32 for going through their folders. The same run then had 76 threads. To retire idle cameras instead would have stopped their expiry, their clearing for room and the checks of their store.

**Tests.** `TestFewOfAFleetsIdleCamerasWaitInAStalledDisk`, `TestVideoIsWrittenThoughEveryTurnAtTheDiskIsTaken`.

**Cost.** At a start, 32 folders are read at a time. Each idle camera still holds a descriptor.
