# Valid video was not recorded

**Found by:** an independent test of recording.

**How it showed.** SVT-AV1's output, H.265 with a sub-layer's level, VP8 and Sorenson played live. Nothing was kept, and the exit status was 0.

**Cause.** The MP4 library parses a header to its end, and refuses what it does not know. The cutter took that for a missing keyframe, and counted no drop.

**Fix.** The library writes a stand-in's header, whose sample entry is replaced by one made from only the fields that MP4 repeats. Every unit that is left out is counted, logged, and fails the run.

**Tests.** `TestEveryPictureOfEachCodecIsKeptWithItsTime`, `TestH265IsKeptThoughTheLibraryRefusesItsHeader`, `TestWhatCannotBeKeptIsInTheLogAndFailsTheRun`.

**Cost.** Writing every entry ourselves would be simpler, but would change the checksums of clips that are already evidence.
