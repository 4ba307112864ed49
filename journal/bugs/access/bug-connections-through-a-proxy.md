# One address behind a local proxy could take every connection

Found by a review of the security page.

**How it showed.** Only in a test. Once one client held 16,384 connections through a proxy, every newcomer through it was refused.

**Cause.** [Requests](bug-a-flood-through-a-proxy.md) were charged to the address that the proxy names, but connections to the proxy.

**Fix.** A connection counts as that of its latest request's client, and the network that holds most gives way, as it does with no proxy.

**Tests.** `TestOneSiteCannotTakeEveryConnectionThroughALocalProxy`.

**Cost.** A move in the table for each request through a proxy; it was not measured.
