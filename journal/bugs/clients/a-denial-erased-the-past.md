# A token's expiry erased the picture and its past

Found by an independent test of the clients.

**How it showed.** In a portal that had once renewed its token, an expiry took away the last frame and the last 30 s.

**The cause.** A denial may be of an earlier token, so the player tried again with the newest. It did that by starting afresh, as it also did for a token that was set after a denial.

**The fix.** In both cases it only joins again, as for a change of delay. So does the plain player.

**The test.** `TestADenialAndANewTokenLeaveThePictureInPlace`.
