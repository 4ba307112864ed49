# Bug 51: parity stopped while reports were read late

Found by the audit of tests and documents.

**How it showed.** On links that lose a packet now and then, a relay that read reports 300 ms late froze viewers for 300 to 700 ms, on 10 seeds of 10.

**The cause.** A repair is then too late, so only parity helps. A path that had lost nothing was given parity only for its first 2,000 packets, and never again once a queue had dropped one, as CoDel does in most probes.

**The fix.** While reports wait to be read, a path of any age is protected, unless a queue has overflowed in the last 10 s (`feed/losses.go`). Without that second limit, 3 seeds of 10 still broke behind CoDel; now none does.

**The cost.** A relay that lags by about 200 ms or more sends parity to clean viewers, in room that is plainly free. It adds no padding.

**The tests.** `TestAPathThatHasLongLostNothingIsProtectedWhileReportsAreReadLate`, `TestAnOverflowLongAgoDoesNotKeepParityFromAPathThatIsReadLate` and `regressions/rare-loss-read-late.yaml` fail without the fix.
