# A rolling upgrade forgot a stock encoder's backlog

Found by a tester of the operator's tools.

**How it showed.** A late stock encoder was away while each relay was restarted in turn. When it came back, still late, its video passed for fresh.

**The cause.** Its arrears are told of only while it sends. A relay that started later asked for them only when the encoder called, and by then none that had heard was left.

**The fix** (`server/audit.go`). In its first 5 s a relay asks each peer for all that it remembers.

**The test.** `TestAStockEncodersBacklogOutlivesEveryRelayThatHeardOfIt` fails without it.

**The cost.** One request to each peer at each start.
