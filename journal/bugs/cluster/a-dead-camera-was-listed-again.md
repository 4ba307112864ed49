# A dead camera was listed again

**Found by** the seeded test of restarts, cuts and pauses. Four seconds after a cut had healed, a complete list had a camera that had been off for 15 s.

**Cause.** [A camera whose claim is withdrawn](a-list-lacked-a-moving-camera.md) was expected for 5 s from when the relay heard of that, however old the claim. So was one whose relay had woken from a pause, or been removed long after its death.

**Fix.** Only a claim that was recent has its camera expected. For any other, lists ask each relay what it has and expects.

A run of random faults on real processes then showed it once more, just after a pause: a roster that had waited in a socket was believed beside its relay's fresh Statement. The Statement now decides.

**Tests.** `TestARosterThatWaitedOutAPauseListsNoCameraThatItsRelayHasSinceDenied`, `TestACameraThatDiedLongAgoIsNotListedAgainWhenWordOfThatComes`, `TestAnswersAndEventsStayTrueThroughRestartsWithAnyDisk`.
