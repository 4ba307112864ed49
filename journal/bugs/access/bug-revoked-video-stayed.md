# A revoked key's video stayed, or came back

Found by independent tests of the operator's tools and of clients.

**How it showed.** It stayed in the recording if the gateway's own relay or edge was cut off, or if the key was revoked twice. What had been set aside came back from any backup, and in any copy of the bucket.

**Cause.** Any relay's answer counted as proof that a key was still good. A second revocation moved the date. Only a bucket's own list heeded the marks.

**Fix.** A relay says when it is out of touch with a member, and such an answer proves nothing. Of two dates for a key, the earlier holds. Marks are on the disk too, count for a copy of an unfinished piece, and go with `recording upload`.

**Tests.** `TestOnlyWhatCameByAKeyAfterItsRevocationIsSetAside`, `TestARelayKnowsWhenItMayLackARevocation`, `TestAKeyThatIsRevokedAgainKeepsItsDate`, `TestOfTwoDatesAKeyKeepsTheEarlierAndANameTheLater`, `TestNoBackupBringsBackAPieceThatWasSetAside`.

**Cost.** While a member is silent, a gateway whose clock is ahead sets aside that much more of a revoked key's video. Older relays merge to the later date. So if a key is revoked a second time during an upgrade, old and new relays exchange lists each second until that is over.
