# A full gateway hung up on a punctual pilot

**Found by** an independent test of the clients. Thirty seconds after a viewer opened a camera for which there were no cores, its pilot was hung up on as late, and then refused.

**Cause.** The wait for cores is told to viewers as a backlog, and so was taken for one that a new connection would drop.

**Fix.** It is left out of that decision, and so is [a segment's wait to be asked for](../recording/a-playlist-is-dated-by-when-it-is-asked.md) (`camera/delayed.go`).

**Test.** `TestNoSourceIsHungUpOnForAWaitOfOurOwn`.
