# Bug 14: the simulator panicked when a WebSocket died in a write

Found by the review of the relay.

**How it showed.** Two scenarios ended with a nil dereference in the relay's watcher.

**The cause.** TCP gave a connection up inside the relay's own `Send`, and the simulated shell called `Closed` from there. The contract forbids that, and the real shell does not do it.

**The fix.** The news is an event of its own, at the same virtual time. Every other call of `Closed` in the simulator already came from a timer or a packet.

**The cost.** None.

**Tests.** `regressions/websocket-breaks-in-a-write.yaml` and `regressions/socket-dies-in-send.yaml`. Both panicked, and both hold on their own seeds and on 1 to 20.
