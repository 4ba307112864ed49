# A frozen position stayed fresh if two packets were repeated in turn

**Found by** an independent test of the clients. A flight controller stopped, and its encoder repeated its last unit: a position and an attitude, 33 ms apart. Seven seconds later the position was said to be 66 ms old.

**Cause.** A packet was compared only with the last that had told each value. The time is such a value, and differed at every turn.

**Fix.** A packet that goes back to the very time and values of a recent one is no news (`telemetry/misb.go`). To ignore every packet that has been seen would freeze a sender whose time stands still, and a recording that loops.

An independent test of that found the position still fresh if the other packet's time ran on. So a packet is no news either if it changes no value, and one of its values last came with the same time.

**Tests.** `TestPacketsThatAreRepeatedInTurnGoStale` and `TestAPositionThatIsRepeatedBesideALivePacketIsDropped`.

That in turn dropped a standing drone's position, if it came in the second of two packets with one time and a tag in common. So the rule leaves out a packet with the time of the last that was taken. `TestAStandingPositionIsKeptThoughItSharesATagWithThePacketBefore` shows it.
