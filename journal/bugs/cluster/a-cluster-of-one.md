# A relay that had not found its cluster spoke for it

**Found by** an independent test of the core. Started while NATS was down, it answered 404 for other relays' sessions, and showed a cluster of one. With no `--state-dir`, a restart also forgot a silent member.

**Cause.** One test was for an empty list that always held the relay itself, and the operator's view never asked whether all members were known. Members were saved only with revocations.

**Fix.** Both go by `KnowsAllMembers`, and members are saved by default. A relay with no `--peers` that cannot write, or whose file is damaged, does not claim to know the members until a peer with a sound disk has named them.

**Tests.** `TestARelayThatHasNotFoundItsClusterDoesNotSpeakForIt`, `TestWhoWasRetiredRemovedOrSilentOutlivesARestartOfAll`, `TestRelaysThatCanWriteNowhereRaiseTheAlertAndDoNotClaimToKnowTheMembers`.

**Cost, and what is left.** If no relay has `--peers` or anywhere to write, answers are never complete.

`/api/viewer` had the same fault: it said that no such relay was known, of one that it had yet to find or had heard only in the last second. `TestTheOperatorsPageKeepsItsRelayWhileAViewersIsSilent` failed on that.
