# Without NATS a crowd oscillates in lockstep (open)

Found by the check on real processes.

**How it shows.** 24 viewers share an uplink, NATS is down, and the uplink is halved or the crowd doubles. They climb together, freeze and fall, every 13 to 18 s. If the uplink grows, 14 of them stay too low.

**Cause.** An isolated group freezes its `meanEdge` (`share/plan.go`). Demoted members then pad at about a quarter of the ramp, so the link reads as roomy as before. And `allot` forbids an isolated share to rise.

**Not fixed yet.** A trial in which a stale group's members pad alike mends shrinking, and most of doubling. The only trial for widening fails `TestWithoutTheBusTheShareDoesNotRiseAsOthersGiveWay`, which must stay.

**Tests.** `TestThePromisesHoldWhereABugIsKnown`: `crowd-shrinks-without-nats`, `crowd-doubles-without-nats` and `crowd-widens-without-nats`, expected to fail.
