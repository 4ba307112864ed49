# SRT by the guide's URL repaired nothing

**Found by** an independent test of the connectors. At 1% loss and a round trip of 40 ms, a gateway showed 51 to 117 of 600 pictures.

**Cause.** The gateway wished for 20 ms, so that callers would decide, and ffmpeg wishes for none.

**Fix.** A caller with no wish gets 120 ms. The library does not export the wish, so it is read by reflection. A floor of 120 ms for all would have darkened far pilots who ask for less.

**Tests.** `TestASharedSRTPortHasTheUsualLatencyUnlessItsCallerNamesOne`, which also fails if the library moves that field.

**Cost, and what is left.** Such a pilot's picture is 100 ms older.
