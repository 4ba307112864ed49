# After a reload, a disk that was mounted late hid recorded video

**Found by** an independent test of the operator's tools.

**How it showed.** Flights that had been recorded beneath the mount point stayed there, in no list, and nothing was logged.

**Cause.** Only the process that won a camera's lock on the new disk moved its files, and only the other had the covered folder open.

**Fix.** Every process keeps the whole directory open, and empties it onto a disk that covers it, whoever has the locks (`archiver/floor.go`). Resting cameras need that too.

**Test.** `TestADiskThatIsMountedLateGetsWhatRestingCamerasRecordedBeneathIt`.

**Cost.** Two processes may copy the same file.
