# A player that was given another cluster kept showing the first

**Found by** an independent test of the clients.

**How it showed.** A portal changed `relays` and `token` to those of another cluster, which had a camera of the same name. The first cluster's camera stayed on the screen.

**Cause.** A new list of relays was only added to those that the player knew.

**Fix.** A list that has no relay in common with those given or learnt starts the picture afresh, and the old relays are forgotten.
A still that is being saved keeps the relays and token with which it was asked for.

**Cost.** A page that replaces every name of one cluster at once has a join, where it had no break.

**Test.** `TestAPlayerThatIsGivenAnotherClusterLeavesTheFirst`.
