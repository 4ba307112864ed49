# Bug 48: a drain that ended too soon

Found by the review of the relay and the check on real processes.

**How it showed.** In a rolling upgrade of two relays, the second exited in 25 to 93 ms with no handover, and viewers froze for up to 581 ms.
And a relay that was drained just as a camera connected exited under it. A camera that had been given only that relay then knew of no other, and stayed dark.

**Cause.** A drain ended at once if the Bus knew of no usable peer, and the Bus had yet to say that the first relay was back. And it waited only for cameras whose video flowed.

**Fix** (`relay/drain.go`). A drain goes on while any neighbour answers and is not draining itself, and looks for one for 1.4 s. It also waits for a steered publisher that began in the last 3 s and came here first.

**Cost.** The last relay of a cluster, if it has clients, exits up to 1.4 s later.

**Tests.** `TestTheNextRelayOfARollingUpgradeStillDrains` (`internal/server`), `TestADrainLastsAsLongAsSomeRelayCouldTakeOver` (`internal/relay`),
`TestADrainHandsOverACameraThatHasJustConnected` (`lab/sim`).

**What is left.** The freezes of about a second that were seen just after a camera had connected came, in the simulator, only where it had restarted,
and went with the shift in steered viewers' timestamps. Of 600 simulated drains within 1.6 s of a camera's start, one had a freeze that was not there without the drain: 249 ms, in a viewer's first half second.
