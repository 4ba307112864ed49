# Playlists of FLV or NUT were left to ffmpeg, and an MP4's colours were ignored

**Found by** a review of the known issues. On the real programs, with ffmpeg 5.1, a playlist of FLV or NUT segments had none of its 480 frames recorded, with status 0.

**Fix.** A playlist whose segments are in any container whose start the agent knows is followed by the agent. Both now have all 480 frames, though a segment fails once. Colours, and a pixel's shape, that only a segment's MP4 states are written into the video's own headers, as its rotation is.

Such a playlist was then recorded, but dark even for a delayed viewer, since its bursts passed for a stream's unevenness. Its units are now dated as any playlist's are, and FLV is shown from the same frame as MPEG-TS.

**Tests.** `TestAPlaylistOfAnyContainerIsFollowedByTheAgent` and `TestColoursThatOnlyAPlaylistsMP4NamesAreHeeded`, which were expected to fail, and `TestAPixelsShapeThatOnlyAPlaylistsMP4StatesIsHeeded`.

**What is left.** Each segment of NUT passes for another writer, so it is a take of its own, dated by its arrival. ffmpeg still reads playlists of containers that the agent does not know (`TestAPlaylistOfSWFIsFollowedByTheAgent`). VP9 has no place in its pictures for a rotation.
