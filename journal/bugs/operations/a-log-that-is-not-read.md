# A log that was not read stopped a relay's housekeeping

Found by a tester of the operator's tools.

**How it showed.** Standard error was a pipe whose reader had stalled. After 64 kB tokens did not expire, removed keys went on working, nobody could join, and SIGTERM began no drain. `/readyz` said 200.

**Cause.** Whoever logged waited for the write, and one goroutine reloads keys, ends sessions and logs that.

**Fix.** `relay`, `camera` and `watch` log through a queue of 1 MB (`internal/server/spool`). What does not fit is dropped, and a line says how much.

**Cost.** A crash can lose the last lines, though not its own stack. An exit waits up to 1 s for a stalled log.

**Tests.** `TestARelayWhoseLogIsNotReadStartsAndDrains` fails without the fix. Also `TestAStalledReaderCostsLinesThatAreCountedAndNoWait`.

**Two siblings,** found by a tester of the fix. A relay or camera died of SIGPIPE if its log's reader exited (`TestALogWhoseReaderHasGoneEndsNoProgram`). And `watch` heeded neither `--for` nor SIGTERM while its figures were not read (`TestAWatchWhoseFiguresAreNotReadStillEnds`).
