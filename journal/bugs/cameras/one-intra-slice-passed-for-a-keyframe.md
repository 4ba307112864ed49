# A picture with one intra slice passed for a keyframe

**Found by** a reading of the connectors. It was not seen on a real stream.

**Cause.** With one reference picture, only the first slice's type was read.

**Fix.** Every slice must be intra.

**Tests.** `TestAPictureIsIntraOnlyIfAllItsSlicesAre`.

**Cost, and what is left.** None.
