# With DNS silent, `/metrics` and a stop waited for NATS

Found by a tester of the operator's tools.

**How it showed.** With NATS given by name and four loops, a scrape took 24 s, and a drained relay 47 s to exit.

**The cause.** The NATS client holds its lock while it looks a name up, and both asked for that lock.

**The fix.** The Bus keeps what the client last said of its connection, and does not wait over 0.2 s to close one that is away. The scrape now takes no time, and the exit 0.8 s.

**The cost.** None.

**The test.** `TestTheFiguresDoNotWaitForAClientThatSeeksAServer` fails without it. The exit has only the tester's script.
