# A hang-up within the end of a sequence passed for a lost picture

**Found by** an independent test of [the count of a cut last picture](a-cut-last-picture-was-counted-nowhere.md). Of 30 flights that the agent pulled from `ffmpeg -listen 1` at 12 Mbps, four had every frame and ended with status 1.

**Cause.** Any unfinished video tag of RTMP or FLV counted. ffmpeg's last is the end of the sequence, which has five bytes and no picture.

**Fix.** A tag counts only if its stated length is greater. That costs nothing.

**Test.** `TestAHangUpWithinTheEndOfASequenceLosesNoPicture`.

**Still open.** In four more of those flights the last picture was really lost, as it was in five before such losses were counted. One log showed a reset. ffmpeg probably closes with our acknowledgement unread, which destroys what its kernel has yet to send. To acknowledge a server only once it stops would freeze one that keeps to its window, and was not tried. `TestAnRTMPServerThatIsOnTimeKeepsItsLastPictureAsItCloses` models that socket, and is expected to fail.
