# Many pieces that kept failing held up all others

**Found by** an independent test of the operator's tools. With the 24 oldest pieces in an archive class, none of the newer was deleted, the disk filled, and 20 s of a flight of 80 were lost. With 24 that could not be read from the card, none of a new flight was uploaded.

**Cause.** Each failure cost the whole loop 5 s, and the oldest piece that was due came first. From some hundreds, the first was due again before the last had been tried.

**Fix** (`archiver/uploader.go`). A failure that is a piece's own costs no wait. Whatever the failure, a piece that has been put off comes after those that have not.

**Tests.** `TestManyPiecesThatCannotBeReadHoldUpNoUpload`, `TestManyPiecesThatCannotBeReadBackKeepNoOtherOnTheDisk` and `TestAPieceThatHasBeenPutOffComesAfterThoseThatHaveNot`.

**A test of the fix** found that three seconds of 403 now put every piece off for an hour, so that a full card lost its next flight. Only an archive class counts as a piece's own refusal now: `TestKeysThatAreRefusedForAMomentPutOffOnlyAFewPieces`.

**Cost.** Each archived piece that should go is asked for once an hour, with no pause between them.
