# Without NATS, a dead relay's cameras stayed listed

Found by a tester of the relays.

**How it showed.** In a cluster of six, three relays listed a camera for as long as NATS was away, with its dead relay first.

**The cause.** Without the Bus a peer is found to be lost only by a neighbour's session, and a relay has three of those.

**The fix.** While NATS is away, a list leaves out what was believed of a peer that does not answer, once the Bus has been silent about it for as long as a dead camera stays listed. It names the peer as unreached.

**The test.** `TestWithoutNATSADeadRelaysCamerasLeaveEveryList` fails without it.

**The cost.** Without NATS, the cameras of a relay that is paused or cut off leave such a list at once. Clients ask that relay themselves.
