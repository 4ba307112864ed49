# A dead relay raised HandshakesFail on all the others

Found by a tester of the operator's tools.

**How it showed.** While one relay was down, each other counted 3.7 failed handshakes a second, and raised a critical alert.

**The cause.** It counted its own dials to the dead one.

**The fix.** Only accepted sessions count.

**The test.** `TestDiallingADeadPeerIsNoFailedHandshake` fails without it.

**The cost.** None.
