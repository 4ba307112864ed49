# A camera's last event stayed false

**Found by** an independent test of the operator's tools, and a review of the design. After a cut a live camera was `unknown` for good. After a restore, `camera.down` had an id that the receiver had seen. And a relay that returned after ten minutes had an old event sent again.

**Cause.** Two sides gave one id two times, and the ledger kept the earlier while the later was delivered. An id rested only on the event before it. And a delivered event was forgotten while an undelivered copy was still believed.

**Fix.** The ledger keeps both times, and says the last state again if another may have as late a one. An event that is known only from disks is marked, and until a relay that stayed up vouches for it, the camera's state is sent again under a new id. A new id alone was not enough: an old disk may agree with the camera while the receiver does not. Delivered events are kept for a day.

**Tests.** `TestAnEventThatTwoSidesDatedDifferentlyDoesNotHideTheNext`, `TestAfterARestoreTheReceiverHasTheTrueState`, `TestARelayThatReturnsWithAnOldListRevivesNoEvent`.

**Cost, and what is left.** No relay can tell its own disk from a copy, so any restart of all relays sends each camera's state again. A camera that first came after the backup, and has gone, is known to no relay.
