# An export ended a search of the history

**Found by** an independent test of the pages. Export CSV, pressed during a search, left the list blank.

**Cause.** Each question ended the one before it, whatever it was for.

**Fix.** A question ends only the last for its own path.

**Tests.** `TestTheOperatorLearnsWhyAPictureWasBadOnARelayThatHasSinceDied` exports during a search.
