# Segments that no list showed were lost with status 0

**Found by** the trials of [reading HLS in Go](../../decisions/cameras/reading-hls-in-go.md), in two runs of ten. A packager made its last segments, and began again, while its playlist was out of reach. The recording had the hole, but the exit status was 0.

**Cause.** The new list says nothing of how the old one ended.

**Fix.** If a restart follows an outage of a segment's length or more, and the old list had not ended, the agent asks for the name that would have come next. An answer of 404 shows that the packager stopped with its server. Anything else is told as a loss, and so are names that cannot be counted on, or that the new list has taken.
The file is not recorded, since nothing shows that it is not of a yet earlier flight.

Three lesser faults of manifests and playlists went with it. A segment that two periods share was recorded twice. A finished manifest that was 36 ms longer than its segments waited 30 s for one more, and failed the run. `EXT-X-DEFINE` was passed over in silence, and is now refused by name.

**Tests.** `TestSegmentsThatNoListShowedBeforeARestartAreToldAsLost`, `TestAFinishedManifestGivesEachOfItsSegmentsOnceAndOwesNoOther` and `TestAPlaylistWithVariablesIsRefusedByName`.

**Cost.** A camera that reboots with its server, and whose segments are named by their times, ends its run with status 1 though no segment was made.
