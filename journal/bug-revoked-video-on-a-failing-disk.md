# A revoked key's video stayed, on a disk that was new or full

Found by an independent test of the operator's tools.

**How it showed.** A gateway's disk was replaced while it ran. A key that had flown before was then revoked behind a cut and flew again, and after a restart that flight stayed in the recording. In another run the disk filled before the cut healed, and the store still listed such a flight 40 s after the gateway had hung up on its key.

**Cause.** The note of which key a recorder's pieces came by was written once, to the disk of that moment. And keys were judged by the writer, which a full disk holds, while the store's marks only followed the disk's.

**Fix.** A disk that is claimed anew is given the notes that it lacks. The writer goes on judging keys while it waits, and a piece that the disk cannot mark is marked in the store.

A test of that fix found the same for a gateway that starts on a read-only disk. The notes are now read before the disk is claimed.

**Tests.** `TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskCannotBeClaimed`, `TestADiskThatIsSwappedInIsToldWhichKeyItsPiecesCameBy`, `TestAStoreIsToldOfARevokedKeysPiecesThoughTheDiskTakesNoMark`.

**What is left.** The piece that was open at the revocation waits for room, since its good part must be kept first. All wait for a disk that does not answer at all.
