# A position that was matched only by arrival did not say so

**Found by** a reading of the known limits. Behind a radio whose delay nobody has declared, a crawler's posted distance leads its picture by that delay. A still or a clip gave it just as it gave KLV of the frame's own timestamp.

**Cause.** Telemetry had values and an age, and no word on how it was matched.

**Fix.** `Telemetry.ByArrival` is set for what is posted, and for KLV with no timestamp on the video's clock. It goes with the frame to the card, stills, recordings and clips.
A value of that name in the JSON would have needed no plumbing, but would have changed what users posted. On the wire it is a 0 before the age, which an older viewer reads as the same number.

**Tests.** `TestAPictureGetsTheNewestReadingThatIsNoLater`, `TestAMatchByArrivalIsSaidAsSoonAsItChanges`, `TestAMatchByArrivalIsKeptAndSaidInAClip` and `TestTelemetryIsThatOfTheFrameBesideIt`.

**Cost.** A byte for each reading, and an optional field in recordings. Those that were made before it have no such word.
