# A token that was made after its name's revocation was revoked

**Found by** an independent test of `e0295162`, on real processes with shifted clocks.

**How it showed.** The operator's clock was a second or more ahead of the relays'. A name was revoked, and given a new token. That worked once, and within 4 s was revoked on every relay, for good.

**The cause.** A relay notes tokens that are shown before their own date, and revokes those that it saw before a revocation of their name. It compared the sighting, by its own clock, with the revocation's date, which is by the later of two clocks.

**The fix.** A sighting is dated after the revocation that the relay already has. No format changes.

**The test.** `TestATokenThatIsMadeAfterItsNamesRevocationWorksThoughTheOperatorsClockIsAhead`. It also shows that the name's next revocation still ends that token.

**What remains.** A relay that is shown the new token before it has heard of the revocation cannot tell it from an old one. It revokes it, which is the safe side.
