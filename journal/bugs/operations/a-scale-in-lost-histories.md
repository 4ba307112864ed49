# Relays that drained together lost whole histories

**Found by** an independent test of `e0295162`, on real processes.

**How it showed.** Six relays of eight got SIGTERM 50 ms apart, and their disks went with them. The two that stayed had nothing of two of them, which was a quarter of all viewings.

**The cause.** A relay asked once who was staying, and offered each record to its holders among those. A holder that had begun to leave meanwhile refused, and the relay gave up with most of its 3 s unused.

**The fix.** A holder that refuses is left out, and the record is offered to the next, until it is taken or nobody is left. A holder that takes it before it begins to leave hands it on in its turn.

**The test.** `TestAHistoryGoesToTheNextRelayIfItsKeepersAreLeavingToo`. The stop takes no longer than the 3 s that it was allowed before.

**Not tried.** By reading, sightings of postdated tokens can likewise go to a peer that has already handed its own on.
