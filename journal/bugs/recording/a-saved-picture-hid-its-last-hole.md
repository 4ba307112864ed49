# `watch --save` hid its last hole, and called a refusal bad input

**Found by** an independent test of the clients.

**How it showed.** With `--delay 30s`, a camera that died after 8 s of 32 gave "no hole". A refused token gave status 2, where the guide says 1.

**Cause.** The delay that was asked for was excused at the end, whatever the picture's real one. A refusal was marked as bad input for every command.

**Fix.** Only the last frame's own age is excused. A recording that a refusal ends has status 1.

**Test.** `TestASavedPictureTellsHowItEnded`.
