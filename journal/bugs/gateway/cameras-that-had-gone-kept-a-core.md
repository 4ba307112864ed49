# Cameras that had gone kept their goroutines, descriptors and CPU

**Found by** an independent test of limits.

**How it showed.** With the folders of 3,000 cameras and no pilot, a gateway took about one core, 570 MiB, 24,000 goroutines and 9,012 descriptors. With a limit of 4,096 descriptors it could not start.

**Cause.** Each folder had a whole Archiver, with six loops, a lock, an open folder and a client of the store. The last call's publisher was kept too.

**Fix.** A camera with nothing to write rests, with no goroutine and no lock (`archiver/rest.go`). The fleet's pools do its chores. The same case takes 0.09 cores and 193 descriptors, and still compares each camera with the store every minute.

**Test.** `TestCamerasThatHaveGoneKeepLittleOpenAndAreRecordedWhenTheyReturn`.

**Cost.** A lock on the directory itself now keeps other programs out, but not on Windows or NFS.

**Faults of the fix,** found by an independent test of it.

- `recording upload` could take a resting camera's lock, and that camera's next flight then waited in memory. It and an agent now heed the directory's lock, and a fleet writes as a guest whoever has taken a camera's: `TestACameraIsRecordedThoughItsLockWasTakenWhileItRested`.
- A disk that was mounted over one resting camera's folder hid its flights. Up to 512 resting cameras now keep their folders open, of which 128 may be unwritten by this run. Beyond those, only a disk over the whole directory is seen.
- A flying camera waited for a whole round of the resting ones, with a far store. It now comes first, each second: `TestACameraThatFliesWaitsForNoRoundOfThoseThatRest`.
