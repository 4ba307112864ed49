# Cameras that had gone kept their goroutines, descriptors and CPU

**Found by** an independent test of limits.

**How it showed.** With the folders of 3,000 cameras and no pilot, a gateway took about one core, 570 MiB, 24,000 goroutines and 9,012 descriptors. With a limit of 4,096 descriptors it could not start.

**Cause.** Each folder had a whole Archiver, with six loops, a lock, an open folder and a client of the store. The last call's publisher was kept too.

**Fix.** A camera with nothing to write rests, with no goroutine and no open file (`archiver/rest.go`). The fleet's pools do its chores. The same case takes 0.08 cores and 77 descriptors, and still compares each camera with the store every minute.

**Test.** `TestACameraThatHasGoneKeepsNothingOpenAndIsRecordedWhenItReturns`.

**Cost.** A resting camera has no lock. So `recording upload`, or an agent, may now take its folder beside a gateway. A lock on the directory itself still keeps a second gateway out, but not on Windows or NFS. Whoever writes a camera still takes its lock first.
