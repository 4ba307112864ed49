# A relay that had never reached NATS did not say why

Found by a tester of the operator's tools.

**How it showed.** With NATS down or a wrong password at the start, the log had no word of it, though the alert says to look there.

**The cause.** Only the loss of a connection was logged.

**The fix.** A dial that fails is logged too, once a minute.

**The test.** `TestABusThatHasNeverBeenReachedSaysWhy` fails without it.

**The cost.** A line a minute while NATS is away.
