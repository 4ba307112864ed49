# A source with a frame in 3 s or more stayed dark

**Found by** an independent test of slow cameras, as a lead.

**How it showed.** Over `udp://`, a frame every 4 s gave no picture in a minute. With one every 3 s, the first came after 50 s.

**Cause.** A decoder that gave no picture for 3 s was ended, with its connection. Eight pictures are needed to prove a source's pace.

**Fix.** The decoder is given two and a half of the source's own intervals, up to 20 s. That alone mended only 3 s, since a slower source never got to show its interval. So after a connection that fell silent within three pictures, the next has 20 s for each of those.

**Tests.** `TestADecoderOutlastsItsSourcesOwnInterval` and `TestACameraThatWasHungUpOnAfterOnePictureIsGivenLonger`.

**What is left.** Beyond 3 s, the relay takes the camera for silent between frames, and a viewer gets only some of them.
