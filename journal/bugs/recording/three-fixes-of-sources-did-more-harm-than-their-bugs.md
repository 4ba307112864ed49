# Three fixes of sources did more harm than their bugs

**Found by** an independent test of those fixes, on the real programs. All three are undone. To lose video is worse than to record it twice.

## A DASH flight was lost whole

The server dated its files an hour early, and ffmpeg was 4 s ahead of its manifest's clock: 0 of 720 frames were recorded, and now all are.

**Cause.** [An old date condemned a file](dash-took-a-leftover-for-its-first-segment.md) until the follower had watched the server write one. The file that it watched had always been written already.

**Weighed, and not built.** To watch the first number that is missing fails where a longer flight has left its files. To watch the manifest's date fails where that is written once, or has none. Each leaves a healthy flight that is never read.

**Test.** `TestAManifestIsReadThoughItsFilesAreDatedEarlyAndWrittenBeforeTheyAreDue`.

**Cost.** `TestALeftoverIsNotReadThoughItIsTheFirstSegmentAndItsManifestHasNoUsefulDate` is expected to fail.

## A second HLS flight was lost in silence

Two finished flights took turns under the same names, and each ended with 2 s of black: 0 of the second's 120 frames were recorded, with status 0, and now all are.

**Cause.** [One segment whose pictures had all been given](a-playlists-end-was-judged-by-bytes-and-numbers.md) passed for a remux. An encoder gives the same slices for the same still picture.

**Weighed, and not built.** To compare every segment needs a checksum of each picture of a flight of any length, and a second download of it all.

**Test.** `TestASecondFlightIsReadThoughASegmentShowsTheSamePicturesAsTheFirstsLast`. `TestASegmentIsKnownByItsPicturesInAnyContainer` went with the checksums, and `TestASegmentIsPlacedByItsTimestampsInAnyContainer` holds what is left.

**Cost.** `TestAFinishedFlightWhoseSegmentsAreRemuxedInPlaceIsNotReadAgain` is expected to fail.

## A whole flight ended with status 1

A ground station that serves any number of clients stayed up for 90 s after its drone was switched off. All 180 frames were recorded, and the advice was the wrong one.

**Cause.** [A silent connection that brought no queue failed the run](a-camera-that-was-kept-dark-ended-with-status-0.md). That station sends the same bytes as a camera that serves one client and hangs. The status saved no video, and it would have failed such a station's runs day after day.

**Cost.** `TestARunFailsIfAConnectionThatMayHaveKeptItsCameraDarkHadNoQueue` is expected to fail. The log still says why the connection is kept.
