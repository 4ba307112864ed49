# An edge lost the cameras of the side that it had left

Found by an independent test of the core. It came with [the fix that takes an edge to the larger side of a cut](an-edge-was-dark-without-its-named-relays.md).

**How it showed.** The relay of `--upstream` was cut off from the rest, with a camera that reached only it. The edge did not list that camera, and gave stock players 503.

**The cause.** Lists and offers were put only to the larger side.

**The fix.** What that side cannot settle is also put to the relay of `--upstream` that last answered a probe, and the two lists are merged. The result is still marked as incomplete.

**The test.** `TestAnEdgeStillHasTheCamerasOfTheSideThatItHasLeft`. The tester's script passes on real processes.

**The cost.** During such a cut, those answers take a second round trip. If that relay then dies, lists are up to 3 s older until a probe of it has failed.
