# A viewer who opened an intra-refresh pilot had whole video listed as a loss

**Found by** an independent test.

**How it showed.** A healthy recording had `loss` holes of about a second, from the moment that a viewer came.

**Cause.** The new decoder began at a recovery point, and complained of the pictures that it had never had. The recorder took that for a verdict on its own video.

**Fix.** A decoder calls no picture malformed until it has shown a whole one. The recorder reads those pictures itself.

**Test.** `TestADecoderThatHasJustJoinedCallsNoPictureMalformed`.

**Cost.** In MPEG-1, -2 or -4, damage to a decoder's very first pictures is no longer listed, unless the protocol shows it.
