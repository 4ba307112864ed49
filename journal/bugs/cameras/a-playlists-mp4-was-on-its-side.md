# HLS and DASH in MP4 were shown and recorded on their side

**Found by** an independent test. The same bytes as one endless MP4 were upright.

**Cause.** The reader of segments did not look at the track's matrix.

**Fix.** A playlist's pictures are recorded as they come, with no container of their own. So the turn is written into each picture of H.264 or H.265, as a display orientation, which the decoder and a player of the recording both heed. A mark of the stream's own still takes its place. A playlist that is to be turned and has another codec is read as one endless MP4.

Decoding and encoding such a source again, as an endless MP4 is, would have cost its recording the camera's own video.

**Test.** `TestAPlaylistsPicturesAreTurnedAsItsMP4Says`.

**Cost, and what is left.** About ten bytes a picture. Such a source is not passed through. Colours and a pixel's shape that only a segment's container states are still not heeded.
