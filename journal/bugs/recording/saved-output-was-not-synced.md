# Saved output was not synced

**Found by:** an independent test of recording.

**How it showed.** `watch --save - > FILE` exited 0 with no sync.

**Cause.** Only files that the command had made were synced.

**Fix.** Any regular file is, and so is the name of one that we made.

**Tests.** `TestOutputIsSyncedIfItIsAFile`.

**Cost.** Nothing.
