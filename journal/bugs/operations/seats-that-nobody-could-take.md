# NoRoomForAFailure counted seats that nobody could take

Found by a review.

**How it showed.** With one of two relays up but not ready, as when it has no keys, the alert stayed quiet.

**The cause.** It summed the capacity of every relay that was scraped.

**The fix.** Only the seats of relays that are ready count.

**The test.** "the spare relay is up, and admits nobody", in `deploy/alerts_test.yaml`, fails without it.

**The cost.** None.

The review also feared that pages whose UDP is blocked raise `HandshakesFail`. They do not: seven such visits made 15 admitted offers and no failed handshake,
since a page hangs up as soon as its WebSocket opens.
