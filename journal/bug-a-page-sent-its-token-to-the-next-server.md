# A page sent its token to whatever took its relay's port

Found by a review of the security page.

**How it showed.** On `http://`, a server that took the port before the page had been refused there was sent the token.

**Cause.** The page asked for `/api/proof` only after a refusal, and a port can change hands with none.

**Fix.** It asks before every request or session that takes a token to `http://`. The list of vacated addresses is gone.

**Tests.** The last in `web/test/token.test.js`.

**Cost.** A round trip and a request more for each, on `http://` with a token only.

**What has no fix.** A server that poses as a relay. A page cannot tie a proof to the connection that its token takes, and at a reload that server supplies the page itself. To check the proof against a key that the page had seen before was considered again. A lone relay, which is the usual one on `http://`, has no secret to sign with. Off loopback such a page has no WebCrypto. And the page would go dark, so its user would reload, and the other server's script would read the token from the tab's storage. What such a check would still guard is a portal's page whose relays are a cluster on the viewer's own machine. It stays an expected failure in `known-bugs.test.js`.
