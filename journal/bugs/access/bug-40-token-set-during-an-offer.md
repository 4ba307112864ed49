# Bug 40: a token that was set during an offer was ignored

Found by the review of the viewer.

**How it showed.** A laptop wakes, the player redials with its old token, and the portal renews a moment later. The player said for good that the token had expired. If the old one was still good, the session ended when it expired.

**The cause.** A renewal reached only sessions that had an address already, and a refusal was taken to be of the token now held. The Go client had both faults too.

**The fix.** A session that was offered before a renewal is renewed as soon as it has an address. A denial of such an offer is not final: the Go client dials again, and the page starts again.

**The cost.** When a renewed token expires in its turn, the page starts again once, which clears its last grey picture.

**Tests.** `TestATokenThatIsSetWhileAnOfferIsUnderWayIsUsed` in Chromium, and `TestATokenThatIsRenewedWhileAnOfferIsUnderWayIsUsed` for Go, by WHEP and by WebSocket.
