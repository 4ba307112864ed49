# A revocation was confirmed onto a bare mount point

Found by the developers, who put one relay's state on a FUSE mount and then stopped or killed its server.

**What held.** While the disk hung or was dead, viewers missed no frame, every request was answered, and a revocation was enforced and gave exit status 3.

**How it showed.** Once the dead disk was unmounted, the relay made its directory anew on the filesystem beneath, and the command said "Saved on 3 of 3 relays". The disk's return would hide that file, and a lone relay would lose the revocation at its next boot. The lock had gone with the disk too, so a second relay could use the directory. And a disk that hung set no gauge for 30 s, and logged nothing.

**Cause.** A save went by the path alone. The loop that reports failures first looked for `start-empty`, and hung there.

**Fix.** Before each save the relay sees that it still holds the directory, and otherwise locks it again. It refuses while the path leads to a filesystem that its disk had been mounted in. `start-empty` has a goroutine of its own. Filesystems were first told apart by their devices, which an independent test defeated with a bind mount. On Linux 5.8 or later it now goes by the mounts themselves.

**Tests.** `TestTheBarePlaceOfAnUnmountedDiskIsNotTakenForIt`, `TestTheBarePlaceOfABindMountIsNotTakenForIt`, `TestADirectoryThatWasDeletedIsLockedAgain`.

**Cost.** To go on without a disk that has gone for good, the relay must be restarted. Windows tells no such disk.
