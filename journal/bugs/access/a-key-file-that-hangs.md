# A key file that hung stopped sessions from expiring

Found by a tester of the operator's tools.

**How it showed.** With a FIFO standing in for a dead mount, a viewer watched on 14 s after its token had expired, no alert was raised, and SIGTERM never ended the relay.

**Cause.** The goroutine that ends sessions also read the files.

**Fix.** Each read has a goroutine of its own, one at a time. One that takes 5 s counts in `steadycast_broken_files`.

**Test.** `TestAKeyFileThatHangsKeepsNoSessionAliveAndIsLoud`.

**Cost,** by reading and not measured. A read that hangs keeps a thread until it ends.
