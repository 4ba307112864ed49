# A relay that once took its bare share for new never asked again

**Found by** an independent test of [the second fix](a-new-relay-saved-on-a-bare-share.md).

**How it showed.** Three relays first started together, one with its share not mounted. Long after the others had saved findings, that one listed none, refused a good link, and saved a finding that the share then hid. And while a member was down, each relay asked every peer three times a second for ever.

**Cause.** The first second's verdict that the store is new was kept for good. The look at the folder, each second, also asked the peers.

**Fix.** While a relay has not seen the folder, each call to the store asks the peers, and one that has seen it ends the verdict. The verdict now only excuses a silent peer. A relay also asks unbidden, at pauses that grow to 30 s. If a peer has seen the folder, the relay looks once more, since that peer may just have made it.

**Tests.** `TestARelayThatTookABareShareForNewHeedsAPeerThatLaterSeesTheFolder` and `TestAFolderThatAPeerMakesWhileItIsAskedIsNotMissing`.

**Cost.** Until the first object is saved, each call to the store takes two round trips to every peer, or a second more in every five if one hangs.

**What is left.** A member that has been down since before the others started keeps them from saving the first finding (`TestAFirstFindingIsSavedThoughAMemberHasNeverAnswered`, expected to fail). Going on with a majority was rejected: the silent one may be the only one that has seen the share, and a lost finding is worse than a 503 whose remedy is in the log. A member's record does not say whether its release could have answered.
