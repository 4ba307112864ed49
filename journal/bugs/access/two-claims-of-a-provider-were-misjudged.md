# Two claims of a provider were misjudged

**Found by** independent tests. An `email_verified` of `"False"` or `0` was admitted. A provider whose clock was seconds ahead had its tokens refused for their `nbf`.

**Cause.** Only the exact word `false` was refused, and `nbf` had no leeway.

**Fix.** A claim that is present must be true. An ID token's `nbf` has two minutes, and its `exp` none.

**Test.** `TestOnlyAnAddressThatIsVerifiedOrNotSaidToBeSignsInThoughItsProviderIsAhead`.

**Cost.** None.
