# No webhook came while two relays could not reach the receiver

**Found by** an independent test of the core. The first two of four relays lost their way to the receiver, and a dead camera was still up there after 150 s.

**Cause.** Only the judge and its neighbour sent, and neighbours tend to share a zone.

**Fix.** The followers take turns of 30 s (`webhook/turn.go`). In the same case the third relay then delivered it, 60 s after it was judged.

**Not taken.** To let each go on once its time has come. A receiver that is down would be called by the whole fleet.

**Test.** `TestEveryRelayTriesAnEventInTurn`.

**Cost.** Each relay that cannot reach the receiver adds 30 s.
