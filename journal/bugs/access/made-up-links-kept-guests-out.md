# Made-up links kept new guests out

**Found by** a review of the security page. Anybody could use up a relay's 50 questions a second about unknown links, and new guests then got 503.

**Cause.** Only the store could tell a link from a guess.

**Fix.** A link's last four letters are now made from the rest and the cluster's secret, or a lone relay's own. A link with that mark needs no turn. Its form is unchanged, so the last release opens it. A rate for each network was rejected, since ten networks would still do it.

**Test.** `TestAFloodOfMadeUpLinksKeepsNoNewGuestOut`.

**Cost.** To a holder of the secret a link has 110 unknown bits, where it had 130. Links from before this, or from before a change of the secret, still wait for a turn.
