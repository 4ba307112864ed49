# Pages listed a relay twice

**Found by** an independent test of the operator's tools. With inner names in `--peers` and public ones in `--url`, a walk of the pages had relays and viewers twice.

**Cause.** Two names for one relay were joined only within a page.

**Fix.** A page leaves out a report that came under a name which is on another page. A name that is known to be an alias is not asked at all.

**Tests.** `TestPagesHaveARelayOnceThoughItHasTwoNames`.
