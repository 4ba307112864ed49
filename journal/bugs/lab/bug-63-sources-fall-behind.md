# Bug 63: the test of a picture's true age failed now and then

Found by the second run of the reviews' cases.

**How it showed.** In one `make test`, ten of the eleven cases of `TestAViewerIsToldThePicturesTrueAge` never had a picture.
Every source fell a second behind within 5 s, and stayed behind.

**The cause.** The agent took fresh memory for every raw picture. Under the race detector that is paid for in page faults, and all eleven agents are in one process.
On four idle cores the test's own process used 20 core-seconds in 15 s, 12 of them in the kernel, with 930,000 faults: more than all its ffmpegs together.
Whenever the host had less than about three cores to give, the agents read pictures more slowly than they came. The sources then *were* late, and each hang-up cost four more ffmpegs to start.
How many cases ran at once went by the cores that the host shows, and not by those that it has free.

**The fix.** A decoder uses its buffers again (`camera/pixels.go`): 5 core-seconds in 6 s, and 100,000 faults.
At most four cases run at once, as on a machine of four cores; no case or limit has changed. The short simulations, which `make test` runs beside it, are now niced like the long ones.

| with `-race`, `GOMAXPROCS=32`, on two cores | before | after |
|---|---|---|
| idle | 7 cases still had no picture after 30 s | passes in 18 s by the buffers alone, with all eleven at once |
| beside four niced busy loops | none of the ten had passed after 45 s; 31 hang-ups, the first at 1.4 s behind | passes 3 times of 3, in 14 to 16 s, with no hang-up |

That is the first failure's signature, but its host's load is not on record, so it is not proven to be the same. Pipes of a megabyte were tried too, and made little difference.

**The cost.** The test takes up to twice as long on a large machine.

**The tests.** `TestAPictureTakesNoFreshMemory` fails without the fix. `TestAPictureLastsWhileAnEncoderHasIt` guards the sharing.
