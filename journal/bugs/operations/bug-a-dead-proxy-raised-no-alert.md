# A dead proxy raised no alert

Found by an independent test of the core.

**How it showed.** With one relay's proxy dead, no client could join there and no peer could pull from it. Every gauge of every relay stayed healthy.

**Cause.** The gauges told who was heard, by NATS or on sessions that were already open. None went by a relay's URL.

**Fix.** A relay that is scraped asks each peer at its URL. `steadycast_unreachable_peers` counts those that are heard and did not answer, the log names them, and `PeerUnreachable` fires after two minutes. A relay does not ask itself, since many networks let no host reach its own public address.

**Tests.** `TestADeadProxyShowsInItsPeersMetrics`, and a case in `deploy/alerts_test.yaml`.

**Cost.** A request to each peer for each scrape. The gauge is one scrape behind. A lone relay's proxy still needs a check from outside.
