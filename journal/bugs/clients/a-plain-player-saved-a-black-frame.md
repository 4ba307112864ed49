# The plain player saved a black frame as the camera's

Found by an independent test of the clients.

**How it showed.** In Chromium, a stopped picture turned black after 3 s, and Save gave that under the camera's name.

**The cause.** The player closes its connection to dial again, and Chromium paints a video black when its track ends.

**The fix.** The video is paused first, which keeps its frame. It plays again when it is given the next track.

**The test.** `TestAPlainPlayerKeepsItsLastFrameWhileItDialsAgain`. Safari was not tried.
