# A disk that was not mounted yet cost the live picture

Found by an independent test of the operator's tools.

**How it showed.** An agent or gateway that was not root exited with 2 if its disk's mount point was root's. A gateway did so too on a disk that had come up read-only.

**The cause.** Any such refusal at the start was taken for a mistake in the settings.

**The fix.** It is not, if `/etc/fstab` or a mount unit has that mount point and nothing is mounted there, if the machine's notes say that an agent has recorded there, or if a read-only directory has recordings. Links are followed, which a second test found that they were not. Video then waits as for a stalled disk.

Never refusing was not built. A forgotten `chown` would then give a live picture and no recording, and nobody would look at the log until the flight was over. So a disk that only a desktop mounts must still be there at an agent's first start, and at each of a gateway's.

**The tests.** `TestOnlyADirectoryThatCannotBeMeantIsRefusedAtTheStart`, `TestADiskThatFstabDoesNotNameIsAwaitedIfAUnitDoesOrItWasRecordedOn`.

**The cost.** A disk that is listed and never comes shows only in the log and the exit status.
