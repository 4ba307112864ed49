# Without NATS, a full relay named no other

Found by a tester of the relays.

**How it showed.** A viewer that had been given one relay was dark for as long as that was full, though another was empty.

**The cause.** A refusal named only a relay that the Bus said had room, and a Go client learns of others only from refusals and open sessions.

**The fix.** While the Bus is silent, a refusal names a peer by chance. So does that of a publisher by a relay that drains.

**The test.** `TestWithoutTheBusAFullRelayNamesTheOthers` fails without it.

**The cost.** The one that is named may be dead or full, which costs the client a dial.
