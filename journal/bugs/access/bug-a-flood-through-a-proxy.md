# One address had no limit behind a local proxy

Found by a review of the security page.

**How it showed.** Only in a test: requests that a proxy on the relay's machine passed on had no budget, so one client could take the time of all.

**Cause.** They were charged to 127.0.0.1, which has none.

**Fix.** Requests, downloads and turns at a handshake are charged to the last entry of `X-Forwarded-For`. A request that would wait over 8 s is dropped.

**Tests.** `TestOneSiteCannotTakeAllTheTimeThroughALocalProxy`.

**Cost.** A balancer in front of that proxy now counts as one address, as it does without the proxy. Connections are still the proxy's to limit.
