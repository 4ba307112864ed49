# A run passed without its relays' record

**Found by** an independent test of the operator's tools.

**How it showed.** `steadycast check` was given only the clients' half of a record. It judged no `send` line, and said that no promise broke.

**Cause.** Nothing asked who had sent the frames that were delivered.

**Fix.** It exits with 2 if a relay's frames were delivered and that relay has no `send` line. A browser's `draw` lines name no relay, so they show nothing of this.

**Test.** `TestARunIsNotJudgedWithoutTheRecordOfARelay`.
