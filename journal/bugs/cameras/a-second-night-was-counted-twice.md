# A camera whose frame rate follows the light went dark in its second night

Found by a tester of the clients.

**How it showed.** A source that ran at 8, 30 and again 8 frames a second had no picture from 31 s into the third phase. At higher rates its age was overstated by up to 144 ms.

**The cause.** Our decoder holds one or two pictures, which is longer at a slow rate. That showed as backlog, and was added again as decoding once the new rate had been learnt.

**The fix.** Within one run of timestamps, the time between pictures is only ever lowered (`dater.followRate`). The tester's three cases then gave every frame, with its age 11 ms over the truth.

**The cost.** None. The log still calls that wait a backlog.

**The test.** `TestACameraWhoseRateFollowsTheLightIsDatedTruly` fails without the fix.

The same tester found that a file in `/dev/shm` was opened as a capture card, and never played. `TestAFileInSharedMemoryIsNoDevice` holds that fix, which costs nothing.

**What that left,** found by another tester: a camera that had slowed was dark for good after an outage, since the new connection counted the longer wait beside the backlog that it had kept.
The faster rate is now kept if that backlog is. `TestACameraThatHasSlowedIsDatedTrulyAfterAnOutage` fails without it, and it costs nothing.
A third tester showed the same after a restart of the sender, which `TestACameraThatHasSlowedIsDatedTrulyAfterItsSenderRestarts` now holds.
