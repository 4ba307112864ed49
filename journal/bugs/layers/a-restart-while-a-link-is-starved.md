# A camera restarted while a viewer's link was too slow, and the viewer stayed dark for good

Found by a developer, with the generated bad spells.

**How it showed.** In 5 of 2,000 [bad spells](../../decisions/lab/recovery.md). The link was fine again, and the relay went on saying that it could not bring even the base layer.

**The cause.** A link that is sent no video is tried with short clusters of padding. A cluster is known to be over only when a later packet is reported, and those were sent
only while the stream was broken. A restarted camera has a new stream, which had never begun and so was not broken. No cluster was ever read.

**The fix.** They are sent whenever the link is what keeps the picture away.

**The cost.** None.

**The tests.** `TestACameraThatRestartsWhileALinkCarriesNothingIsShownAgain`, and cases 176, 282, 502, 639 and 1317 of `TestEverythingComesBackAfterABadSpell`.
