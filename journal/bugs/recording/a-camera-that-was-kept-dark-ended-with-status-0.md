# A camera that may have been kept dark ended with status 0

**Found by** a review of the known issues. A silent connection is [kept for ten minutes](../../decisions/cameras/how-many-clients-a-camera-serves.md) if new calls get no word. If the camera serves one client, that time is not recorded, and only the log said so.

**The wait has no fix.** A forwarder whose link is out sends the same bytes, and loses its queue at a hang-up or a half-close. Any default loses video from one of the two.

**Fix.** If such a connection brings no more video, the run fails, and says from when.

**Test.** `TestARunFailsIfAConnectionThatMayHaveKeptItsCameraDarkHadNoQueue`.

**Cost.** A camera that is switched off for over a minute behind a forwarder also ends the run with status 1, unless it has `--source-clients many`.

**Undone.** That cost [fell on plain use](three-fixes-of-sources-did-more-harm-than-their-bugs.md). The test is expected to fail.
