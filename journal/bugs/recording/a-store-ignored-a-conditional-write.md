# A store ignored a conditional write

**Found by** an independent test of the operator's tools.

**How it showed.** With keys that may only put, a piece with one flipped bit replaced the store's sound copy at the agent's next start. `244ad1e0` does not have it: it came with [the upload of damaged pieces](the-last-good-copy-was-deleted.md).

**Cause.** A refused HEAD may mean that the piece is missing, so only `If-None-Match` guarded the copy. Some stores ignore that header.

**Fix.** Before a damaged piece is sent, a one-byte object is written under that condition until the store refuses it, or has taken it twice. A store that never refuses is sent the piece only after a true 404. Otherwise it stays on the disk, and the log and `recording upload` say why.

**Test.** `TestKeysThatMayOnlyPutReplaceNoSoundCopyWithADamagedOne`.
