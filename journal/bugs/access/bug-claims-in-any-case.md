# Claims matched in any case

Found by an independent test against the specifications.

**How it showed.** `Operate` overrode `operate`, and `EXP` an expired `exp`.

**Cause.** `encoding/json` folds case.

**Fix.** Claims are read with go-jose's decoder, which does not.

**Tests.** `TestClaimsAreMatchedByTheirExactNames`.

**Cost.** A token that spells a claim in another case loses it, and one that has a claim twice is refused.
