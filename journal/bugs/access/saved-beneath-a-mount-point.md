# A finding and a link were saved beneath a mount point

**Found by** an independent test. While the share that `--store` names was unmounted, a finding and a link got 201, and were hidden when it came back. Lists were empty, and a good link got 401.

**Cause.** The shared folder checked only that the store's directory existed. The state directory and the recorder each had a check of their own, and the relay's recordings had none.

**Fix.** `mounted.Disk` is the one check, before and after each call. A directory is away if the system is set to mount a disk above it and has not, or if it is no longer on the mount point that it was seen on. The shared folder is also away once it has been seen and is missing, which is all that a container shows. A relay looks each second, since one that had never been asked did not know of a folder that another had made, as an independent test found. Two notes in the state directory carry that over a restart, and deleting one lets the relay go on. A relay no longer starts on a `--state-dir` whose disk is awaited, and does start with such a `--store`.

**Test.** `TestAStoreWhoseDiskIsAwayIsNeitherEmptyNorWrittenTo`, `TestARelayThatIsNeverAskedLearnsOfTheSharedFolder`, and those of `internal/base/mounted`. `TestTheBarePlaceOfAnUnmountedDiskIsNotTakenForIt` and two tests of the archiver follow the moved names, and ask what they did.

**Cost.** Four more `stat` calls for each request to a directory, and two for each piece that is listed. A first start beneath a mount point that no table names cannot be told from a new store.
