# HLS and DASH in MP4 were shown and recorded on their side

**Found by** an independent test. The same bytes as one endless MP4 were upright.

**Cause.** The reader of segments did not look at the track's matrix.

**Fix.** A playlist's pictures are recorded as they come, with no container of their own. So the turn is written into each picture of H.264 or H.265, as a display orientation, which the decoder and a player of the recording both heed. A mark of the stream's own still takes its place.

Decoding and encoding such a source again, as an endless MP4 is, would have cost its recording the camera's own video.

Other codecs have no such mark. The first fix read those as one endless MP4, and an independent test found that they were then not recorded at all without `--codec h264`. That part was undone, and they stay on their side (`TestATurnedPlaylistOfVP9IsStillRecordedAsItComes`, and `TestAPlaylistOfVP9IsTurnedAsItsMP4Says`, which is expected to fail).

**Test.** `TestAPlaylistsPicturesAreTurnedAsItsMP4Says`.

**Cost, and what is left.** About ten bytes a picture. Such a source is not passed through. Colours and a pixel's shape that only a segment's container states are still not heeded.
