# Pieces stayed hidden beneath a mount point

**Found by:** an independent test of the fix for a disk that returns.

**How it showed.** If the disk dropped off a second time, or was mounted after the agent had started, 17 to 20 s were missing, with no word and exit status 0.

**Cause.** A folder was taken for a stand-in only if it had to be made in mid-run. By reading, a new empty disk passed for one too, and would have been emptied as it was unmounted.

**Fix.** Every folder is kept open. When its path leads elsewhere, and Linux says that it is still at that path, something is mounted over it. It is then emptied beside the recording, a gateway's notes included. If that is not done by the end, the exit status is 1.

**Tests.** `TestWhatIsRecordedBeneathAMountPointIsMovedOntoItsDisk`, with real mounts.

**Cost.** Only Linux has it. What an agent left there before it stopped cannot be reached once the disk is mounted.

**An independent test of the fix** turned a link to a new disk. The old one passed for covered, and was emptied onto it until that was full. A folder now counts as covered only if its own path no longer leads to it, and nothing is moved to a disk that is short of room (`TestADiskThatALinkIsTurnedFromKeepsItsPieces`).
