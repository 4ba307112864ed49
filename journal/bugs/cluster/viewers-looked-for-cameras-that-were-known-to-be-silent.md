# Viewers looked for cameras that were known to be silent

Found by a review, after clients of [159 real relays](../../decisions/speed/sixty-thousand-viewers.md) had given up 550,000 offers.

**How it showed.** When a machine of cameras stalled, their viewers in other regions dialled relay after relay, and had their standbys' relays search too.

**The cause.** A relay called every camera of another relay `adrift` once it was dry, even while that relay said that the camera sent nothing.

**The fix.** A relay that has used half of its ration of guesses takes the word of a peer whose beats come on time. A camera that is said to be sending, on a relay that answers no pull, is still adrift.

**The test.** `TestViewersOfManySilentCamerasAreNotSentToLookForThem` fails without it.

**The cost.** None was measured. A small cluster that lacks only a few cameras still sends their viewers to look.
