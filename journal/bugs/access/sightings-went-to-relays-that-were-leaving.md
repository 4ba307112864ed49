# Sightings of postdated tokens went to relays that were leaving

**Found by** a review. A relay gave its sightings to the next two peers that answered. If those were stopping too, and had handed on their own, no copy was left, and such a token could escape its name's revocation.

**Cause.** The history and webhook events pass over a peer that is leaving, and this third copy of the rule did not.

**Fix.** A peer says in its answer that it is leaving, after it has taken them, and then does not count.

**Test.** `TestAPostdatedTokenIsCopiedPastPeersThatAreLeaving`.

**Cost.** One more request for each such peer.
