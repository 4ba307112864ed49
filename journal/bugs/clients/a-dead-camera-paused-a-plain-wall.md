# On plain WHEP, a dead camera in focus kept the wall's others paused

Found by a tester.

**How it showed.** The small pictures were paused to leave room for the main one, on an unlimited link.

**The cause.** A plain player is not told why its picture has stopped, so it seems to struggle. The others came back only once it moved.

**The fix.** They also come back once its camera has been off the list for as long. They were still paused for some 15 s first. To wait for a refusal was not enough, since relays went on accepting its offers.

**The test.** A row of `web/test/thrift.test.js`.

**The cost.** On a thin link the main picture, when it is back, must win its room again.

**That first pause** came of the page's seeing the same of a dead camera as of a thin link. But a thin link lets some of the focused camera's bytes through, or stops the others too. So nothing is paused while no byte has come since its last frame, and all the other listed cameras move.
A first try let the others be dry too. On 500 kbps they often all are, and the first pause came 2 s later.
The expected failure gave the page only the states that could not tell the two apart. It is now the last test of `web/test/thrift.test.js`, with the two new ones.
