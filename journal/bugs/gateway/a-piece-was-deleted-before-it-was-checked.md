# A gateway deleted pieces that it had yet to check

**Found by** an independent test of the operator's tools. A busy gateway with a short disk left its pieces `unchecked` for good, and listed none of their six losses.

**Cause.** Only the disk's copy was ever read, and a note did not say where the store had its piece.

**Fix** (`archiver/unread.go`). A piece's key is added to its note as it is deleted. It is then read from the store. To keep such pieces on the disk would have cost new video its room.

The first version passed its test and failed on the real programs, where the disk was too full for the note until the piece had gone.
A test of the fix then found that a piece which the store lacked for a moment passed for checked. It now stays unchecked, and is asked for each minute, for 30 days.

**Tests.** `TestAPieceThatIsDeletedBeforeItIsReadIsReadFromTheStore` and `TestAFullDiskStillNotesWhereAPieceThatIsYetToBeReadHasGone`.

**Cost.** Such a piece is downloaded once more. Those that were deleted before this stay `unchecked`. An older note has no key, and reads as it did.
