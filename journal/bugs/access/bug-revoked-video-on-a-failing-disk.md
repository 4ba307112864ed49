# A revoked key's video stayed, on a disk that was new or full

Found by an independent test of the operator's tools.

**How it showed.** A gateway's disk was replaced while it ran. A key that had flown before was then revoked behind a cut and flew again, and after a restart that flight stayed in the recording. In another run the disk filled before the cut healed, and the store still listed such a flight 40 s after the gateway had hung up on its key.

**Cause.** The note of which key a recorder's pieces came by was written once, to the disk of that moment. And keys were judged by the writer, which a full disk holds, while the store's marks only followed the disk's.

**Fix.** A disk that is claimed anew is given the notes that it lacks. The writer goes on judging keys while it waits, and a piece that the disk cannot mark is marked in the store.

A test of that fix found the same for a gateway that starts on a read-only disk. The notes are now read before the disk is claimed.

**Tests.** `TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskCannotBeClaimed`, `TestADiskThatIsSwappedInIsToldWhichKeyItsPiecesCameBy`, `TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskTakesNoMark`.

**What is left.** The piece that was open at the revocation waits for room, since its good part must be kept first. All wait for a disk that does not answer at all.

## Later: the store is judged without the disk

Both of those had one cause: every mark in the store was made by code that also called the disk. A `storeJudge` now works from memory and the store alone. It marks the pieces that the store has and those that the uploader is yet to send, and makes the good part of the open piece from the store's own copy. The paths by which the disk's code used to tell the store early have gone.

Marks on the disk are now empty files, which a full disk still takes. If there is no store and no room for the good part, the whole piece is hidden until there is room, also across a restart.

| Considered | Why not |
|---|---|
| Give each call to the disk a time limit | Each that is given up holds a thread, and there are a dozen such calls |
| Hide the whole open piece when there is a store too | A full disk deletes what it has sent, and the store lists no marked piece, so nothing could find the good part again |
| Cut the open piece's file short, which takes no room | That deletes video, which setting aside never does |
| Keep each piece's key in the store | It would cover a disk that is dead from the start, at the price of a new stored format and a request for each connection |

**Tests.** `TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskHangs`, `TestAFullDiskListsNothingOfARevokedKeyAndItsGoodVideoComesBackAfterARestart`.

**Cost.** One more listing of the store for each revoked key, and its open piece is read back once.

**What is left.** A gateway that starts on a disk which never answers cannot know whose the earlier pieces are. With a store, a full disk's own list keeps the open piece until an upload has made room.
