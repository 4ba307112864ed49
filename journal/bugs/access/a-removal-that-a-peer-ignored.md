# A removal that a peer ignored, and a full disk with no alert

**Found by** an independent test of the operator's tools. A relay that alone could not hear another confirmed its removal, with nobody untold. On a full disk `state_unsaved` stayed 0 while the history was lost.

**Cause.** A peer answered 200 whether or not it took the removal. Only revocations set the metric.

**Fix.** A relay first asks its peers whether any hears that one, and a peer that keeps it answers 409. Every failed or hung save sets the metric.

**Tests.** `TestARelayThatAnotherHearsIsNotRemoved`, `TestAHistoryThatCannotBeSavedRaisesTheAlert`.
