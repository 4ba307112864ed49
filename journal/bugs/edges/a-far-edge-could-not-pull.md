# An edge beyond a round trip of 900 ms could pull nothing

**Found by** an independent test of the core. At 1 s, `watch --delay 4s` aboard was dark for good, and was told that nothing came from the camera.

**Cause.** Both ends closed a pull after 900 ms of silence, though its first word takes a round trip. From 1.3 s the dial was given up too, for a step of over a second or for 8 s in all.

**Fix.** Only on an edge's link, the first word may take a round trip more. A dial that has been answered may wait as long again for its next step, up to 2 s. Once a pull has been heard, its silence counts as before.

**Test.** `TestADelayedPictureCrossesAnEdgesLinkOfTwoSatellites`, from 1 to 1.9 s. A dial that has no answer in 2 s is still given up.
