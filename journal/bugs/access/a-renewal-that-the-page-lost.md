# The page lost a new token that was set during an outage

Found by a tester of the clients.

**How it showed.** A portal set `token` during 2.5 s without a network. When the old one expired, the picture stopped: for 0.7 s, or 3.1 s on plain WHEP.

**Cause.** The renewal was sent once, and its outcome ignored.

**Fix.** It is sent each second until a relay answers, and every 3 s while it is refused, for as long as the session and the token stand.

**Tests.** `web/test/peer.test.js` fails without the fix. Also `web/test/renewal.test.js`.

**Cost,** by reading and not measured. A request a second during an outage.
