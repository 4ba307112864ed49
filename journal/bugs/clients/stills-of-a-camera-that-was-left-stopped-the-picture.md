# Stills of a camera that was left stopped the new picture

**Found by** an independent test in a browser. At 500 kbps, with five saves waiting, the picture of the next camera kept stopping.

**Cause.** A still is paced by the session that it names, and once its own camera was left it named none.

**Fix.** It names the session of the page's main picture, if that is of the same relays and is moving. Relays already allowed that. A session carries one still at a time, so while that player has stills of its own on their way, the others go as before.

**Test.** `TestAStillOfACameraThatWasLeftKeepsToWhatTheNewPictureLeaves` is no longer expected to fail.

**Cost.** Such stills take as long as they would have beside their own camera.
