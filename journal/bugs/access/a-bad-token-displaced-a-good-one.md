# A bad token displaced a good one

Found by a tester of the operator's tools.

**How it showed.** A wrong token was written to `--token-file` while the relay was paused, or a second was appended. The log said that the old one was kept, or that it had been renewed. At its next redial the camera exited, or stayed dark.

**Cause.** A renewal went back only to the token before it, which on a second try was the bad one. And text that no header can hold passed for a relay that could not be reached.

**Fix.** The client keeps the last token that a relay has taken, and dials with that if a newer is denied (`client/bearer.go`). A token of more than one word is refused at once.

**Test.** `TestABadTokenThatNoRelayCouldJudgeDoesNotDisplaceAGoodOne`.

**A fault of the fix,** found by a tester of it. A restarted relay's 404 for a session that it never had passed for its taking the token, so a refused one still displaced the good one: 2 to 4 clients of 12. Only a 204 counts now (`TestASessionThatHasEndedVouchesForNoToken`).

**Cost,** by reading and not measured. One more dial when a new token is denied.
