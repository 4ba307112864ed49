# Without NATS, a large cluster went on showing a displaced encoder

Found by a tester of the relays.

**How it showed.** With sixteen relays, viewers had the earlier of two stock encoders for up to 13 s after the later had begun. With sixty it would have been minutes.

**The cause.** An inquiry asks the first four relays of the camera's order and one more, ever more seldom. But without the Bus a stock encoder stays at whichever relay it called.

**The fix.** In a cluster of nine or more, the first four inquiries about a publisher ask every peer between them, within 1.5 s. A relay spends at most an offer in 2 ms on that, and until a round is done the inquiries do not slow down.

**The test.** `TestWithoutTheBusEveryPeerOfAFleetIsSoonAskedAboutANewPublisher` fails without it.

**The cost.** Without NATS, each publisher that begins costs an offer to every relay. When hundreds begin on one relay together, a round takes up to 28 s in a fleet of sixty.
