# A camera's pause dropped viewers a layer

**Found by** an independent test of [the fix for the opposite fault](pause-puts-thin-link-on-top.md). After a pilot's pause, a viewer on a steady link had up to a second of a lower layer.

**Cause.** That fix kept a layer live through a pause only for as long as a higher one was. A lower layer can also be the last to stop or the first to resume, and it then seemed to be the only one.

**Fix.** Every layer stays live while one that paused with it is (`media/pause.go`). After a lower one has resumed, a higher one has a third of the usual patience, 167 ms, to follow. A browser can come back from an outage with its base layer alone, and its viewers should not wait long for the others.

**Test.** `TestACamerasPauseCostsNoViewerItsLayer`. Without the fix, five of its eight cases show 6 to 38 frames of a lower layer.

**Cost.** If a higher layer does not come back from a pause, its viewers wait up to 167 ms longer for a lower one. The reports of 176 scenarios did not change.
