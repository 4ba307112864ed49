# Garbled frames were listed as sound, for six reasons

**Found by** three independent tests.

**How it showed.** A picture lacked 188 bytes, and its clip was garbled with no `loss`, `doubt` or `unchecked`. That happened to a damaged keyframe after a damaged picture, when the verdict came after its piece was finished,
in a backlog that a watched pilot's decoder skipped, when a note could not be written, in a connection's first 0.7 s, and when the decoder hung or died.

**Cause.** A picture was sound unless word came that it was not. Each way for that word to be late, skipped or unwritten was a wrong answer.

**Fix.** [Every picture starts unchecked](../../decisions/recording/every-picture-starts-unchecked.md). The writer reads each one that the live decoder has not vouched for, or writes the piece's note first. If the note cannot be written, it reads the picture whatever the allowance.
Agents have notes too. A late verdict makes a twin of its piece, and each malformed keyframe has a verdict.

**Test.** `TestDamageIsListedWhateverTheLiveDecoderSays`, `TestAPictureIsReadAtOnceIfItsPieceCanHaveNoNote`.
`TestAPictureThatLacksItsEndIsListedThoughNobodyWatches` and `TestAGatewayWithNoTimeToSpareLeavesEachPictureToItsRecorder` now look at a real recorder's list.
The test of helpers' faults in `transcode/link` no longer asks that the recorder be told to check, since it checks unless it is told not to. It now asks that each picture reaches the recorder with its own verdict. At first one verdict of damage in a whole flight was enough for that, as an independent review found. `passedOver` bounds it again: every picture must have a verdict, but for at most 30 for each fault, filmed within a second of it. Two seeds showed runs of up to 13.

**Cost.** With a decoder running, the one or two pictures of each round that it has yet to reach are parsed twice.

**Still open.** Other codecs than H.264, H.265 and JPEG have no check but the live decoder's.

**A fault of the fix,** found by an independent test of it. A backlog that a full disk had held up outran the allowance, and a stop soon afterwards left it `unchecked`. A stop now reads for up to 5 s: `TestAStopReadsWhatThereWasNoTimeForAMomentBefore`.
