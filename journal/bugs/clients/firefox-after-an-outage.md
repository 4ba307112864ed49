# Firefox stayed dark long after an outage

Found by a tester of the clients.

**How it showed.** With UDP blocked, the picture came back 2.3 to 30 s after an outage of 25 to 75 s had ended.

**The cause.** Firefox holds each WebSocket back after failed ones to its host, for up to a minute (RFC 6455 §7.2.3), and the player had failed dozens.

**The fix.** In Firefox, where its last WebSocket failed, the player first makes a plain request, and opens a WebSocket only if that is answered (`player/knock.js`). The same outages now cost 0.4 to 0.8 s.

**The test.** `web/test/knock.test.js` tests the rule. Firefox itself was run by hand, and is not in the suite.

**The cost.** One more round trip or connection in those dials.
