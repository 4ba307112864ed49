# Another cluster, or any site of the domain, signed people out

**Found by** an independent test of [the sign-out's cookie](three-gaps-of-a-sign-out.md).

**How it showed.** A sign-out at a staging cluster in the same domain closed an open page of the real one. So did a cookie from a plain HTTP page at `www`.

**Cause.** The cookie's name had only the client ID, and anything in the domain could set it.

**Fix.** `GET /api/signin` gives a mark of the secret, the issuer and the client ID, which names the cookie. On HTTPS the name begins with `__Secure-`. A narrower domain would not help, since any site may set a cookie for its parent. Undoing the cookie was rejected: without it the next person at a browser can be signed in as the last.

**Test.** `TestOnlyTheRelaysOfOneClusterGiveThePagesCookieTheSameName`. The prefix was checked only in Chromium against real relays with TLS.

**Cost.** The cookie no longer reaches an edge, or a sign-in from before a change of the secret or from the last release. Relays still pass the sign-out on. An HTTPS site in the domain can still set it on purpose, as the security page says.
