# A peer was trusted before its roster had come

Found by a tester of the relays.

**How it showed.** For 3 to 4 s after a plain restart, a relay answered 404 for the cameras of a peer 45 ms away, and left them out of its list. So did relays after NATS came back.

**The cause.** The peer had missed the roll call, and was first heard by a beat, which names no cameras. Only one that had been gone was doubted.

**The fix.** A peer that has cameras, and is new or has missed a beat, is doubted until its roster. Lists then ask it, and offers get no 404.

**The test.** `TestAPeerThatIsHeardAgainIsDoubtedUntilItsRosterComes` fails without it.

**The cost.** For up to five beats after a lost one, a list costs a request to that peer, and an offer for a camera that does not exist is accepted rather than refused.
