# One piece vouched for all before it

**Found by:** an independent test of recording.

**How it showed.** After a backup was merged, or a bucket was emptied during an upload, pieces counted as sent that never were.

**Cause.** The uploader had one cursor, which it set by the newest piece in the store.

**Fix.** Each piece has its own state, from the store's list. A piece that keeps failing is put off.

**Tests.** `TestNoPieceVouchesForAnotherOrHoldsItUp`, `TestPiecesThatAreCopiedInAreSent`.

**Cost.** A list is read each minute, or at twenty keys a second for a long one.
