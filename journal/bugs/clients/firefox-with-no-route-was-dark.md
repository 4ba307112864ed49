# Firefox with no default route was dark

Found by an independent test of the pages.

**How it showed.** On a laptop with no network, or on a closed one with no gateway, Firefox loaded the page and never had a picture, even by WebSocket.

**The cause.** It then gathers no candidate, and says at once that its connection has failed. The player takes a failure between the offer and the answer for the relay's, so it tried no other carrier. The lab's Firefox is allowed a camera, which gives it more addresses, and so hid this.

**The fix.** A connection's failure is reported only once the relay has answered.

**The test.** `TestFirefoxWithNoDefaultRouteHasAPictureByWebSocket`.

**The cost.** None.
