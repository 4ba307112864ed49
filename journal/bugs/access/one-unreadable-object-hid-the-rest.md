# One unreadable object hid the rest

**Found by** two independent tests. One finding with a bad sector made every list and report of its time answer 503, and could not be withdrawn. One link of a later release did so to its maker's list. One piece of a recording broke off a whole report.

**Cause.** Findings, links and downloads each read a listing's objects with code of their own, and each passed over other failures.

**Fix.** `share.Read` and `share.ReadEach` serve all three. A failure is the object's own if it comes eight times, with no retry hidden in any, while the store lists its folder and denies an object that is not there. Such an object is named, and a report says which clip it lacks for such a piece. An operator can withdraw such a finding, and a maker can revoke such a link.

**Test.** `TestAFailureIsAnObjectsOwnOnlyIfItLastsAndTheStoreIsWell`, `TestALinkThatCannotBeReadHidesNoOtherAndCanBeRevokedByItsMaker`, `TestAFindingThatTheStoreCannotReadIsNamedAndCanBeWithdrawn`, `TestAPieceThatCannotBeReadCostsAReportOnlyItsClip`. Two older tests take `.Links` of what `Links.List` now returns.

**Cost.** Up to 23 more requests for each object that fails. An object whose reading hangs still costs the whole answer.
