# Recovery cut off sound video

**Found by:** an independent test of recording.

**How it showed.** One bad bit in the open piece cost all that followed it.

**Cause.** Recovery truncated the file at the first failed checksum.

**Fix.** The file is set aside whole. Each checksum goes on from the stored one before it, so later fragments are checked alone, and become pieces from their first keyframe.

**Tests.** `TestRecoveryKeepsWhatFollowsABadBit`.

**Cost.** Nothing deletes `damaged/`.
