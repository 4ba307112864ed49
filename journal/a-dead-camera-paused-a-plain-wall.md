# On plain WHEP, a dead camera in focus kept the wall's others paused

Found by a tester.

**How it showed.** The small pictures were paused to leave room for the main one, on an unlimited link.

**The cause.** A plain player is not told why its picture has stopped, so it seems to struggle. The others came back only once it moved.

**The fix.** They also come back once its camera has been off the list for as long. They are still paused for some 15 s first. To wait for a refusal was not enough, since relays went on accepting its offers.

**The test.** A row of `web/test/thrift.test.js`.

**The cost.** On a thin link the main picture, when it is back, must win its room again.

**What is left** is that first pause, of about 14 s. Until the list changes, the page sees the same of a dead camera as of a thin link, and it then waits 5 s more.
Nothing else was tried. The test in `web/test/known-bugs.test.js` is expected to fail.
