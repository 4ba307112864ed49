# A playlist of a rarer codec got no retry, and no restart was followed

**Found by** the trials of [reading DASH in Go](../../decisions/cameras/reading-dash-in-go.md), in which ffmpeg's own reader lost 100 pictures at a restart, with status 0.

**Cause.** A playlist whose codec the agent does not read was handed to ffmpeg whole.

**Fix.** The agent follows such a playlist as any other, and gives ffmpeg its segments as one stream, as a pipe would. ffmpeg's own retries came only with version 6, and follow no restart.

**Test.** `TestAPlaylistThatOnlyFFmpegCanDecodeHasItsSegmentsRetriedAndItsRestartFollowed`.

**Cost, and what is left.** A segment is held until all of it has come, up to 32 MB. ffmpeg still reads a playlist itself if its segments are neither MPEG-TS, fragmented MP4 nor WebM.
