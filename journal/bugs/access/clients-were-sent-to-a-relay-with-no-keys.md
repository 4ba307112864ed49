# Clients were sent to a relay with no keys, and gave up

Found by a tester of the operator's tools.

**How it showed.** One relay's key file was emptied. Given only a healthy relay, 4 cameras of 9 and 3 recorders of 9 exited for good, with good tokens.

**The cause.** Only `/readyz` looked at the keys, so the others went on placing clients there. And a joining client gave up at the first denial, though the relay that sent it on had taken its token.

**The fix.** A relay with no keys tells the others that it is not ready. A client that was sent on tries elsewhere after one denial, which also covers a relay that missed a rotation. In the tester's case none exited.

**The cost.** A token that expires between the two offers takes one more to be refused.

**The test.** `TestARelayWithNoKeysTellsTheOthersThatItIsNotReady` and `TestAJoinThatIsSentToARelayWithTheWrongKeyGoesElsewhere` fail without it.
