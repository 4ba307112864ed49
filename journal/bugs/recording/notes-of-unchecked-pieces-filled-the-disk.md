# Notes of unchecked pieces filled the disk

**Found by** an independent test of limits.

**How it showed.** With 18 recorded pilots on four cores and a healthy store, every piece got a note, which stayed when the piece was deleted. A small disk ran out of inodes in a minute, and video was dropped.

**Cause.** A note was kept so that its piece could be read from the store later, and a busy gateway never got to that. Live pictures also used up the allowance on parts of pieces that then had to be read again.

**Fix.** A note goes with its piece. The store's marks say the same, so a camera keeps one bookmark, from which those are listed (`archiver/departed.go`). Notes of earlier releases become that bookmark.
Reading stops for a piece once it has a note, and begins for one only with some of the allowance to spare.

**Test.** `TestNoNoteOutlivesItsPiece`, `TestANoteThatNamesADeletedPieceBecomesTheBookmark`. `TestAFullDiskStillNotesWhereAPieceThatIsYetToBeReadHasGone` now has a restarted recorder find and check those pieces in a real store, while the disk stays full.

**Cost.** Pieces that only the store has are checked only if the keys may list it. Otherwise they stay `unchecked`, as they do after a rollback, since earlier releases know no bookmark.
