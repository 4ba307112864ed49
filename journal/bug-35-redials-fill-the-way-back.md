# A crowd's redials fill its own way back (open)

**How it shows.** Thirty viewers share 30 Mbps down and 1 Mbps up, with a queue of 2 s on the way up. After an outage of 40 s all stay dark for the remaining 240 s.

**Cause.** A race in `failover/dialer.go` dials every 700 ms for ever and kills the oldest of five dials, so none lives over 3.5 s. Each costs about 3.5 kB, and behind that queue no handshake of six round trips can end.

**Not fixed yet.** A trial that waits longer for a dial that has made a step recovered, but in up to 94 s. Dials must back off, and spare the one that is furthest on.

**Test.** `TestThePromisesHoldWhereABugIsKnown`, `redial-collapse`, expected to fail.
