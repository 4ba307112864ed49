# Bug 26: a publisher that had been taken over came back

**How it showed.** Two cameras published under one name. After a drain or a failover, viewers were shown the earlier one again, with no sign of it.
On different relays both stayed, and each had some of the viewers.

**Cause.** "Later" meant "attached last on this relay", and between relays the higher epoch, which only counts one publisher's moves.
The earlier was never told.

**Fix** (`relay/rivals.go`, `relay/inquiry.go`; [the protocol](../docs/protocol.md#one-name)). Each offer says which run of a publisher it is from, and how long ago that
began, so no two clocks are compared. Of those that have sent video in the last 1.5 s, a relay uses only the one that began last. It tells the others, who repeat that
to their next relay, which then waits for the later one. Relays compare publishers over pulls, so NATS is not needed.

**Cost.** Two query parameters, one kind of message, and three optional fields. With one publisher for each name no datagram changes, and the pinned
reports are the same. A displaced publisher still uses its uplink. When the later goes, viewers wait 1.5 s and a restart's gap for the earlier, even
if it said goodbye, since a failover closes sessions too. A camera that begins while NATS is silent costs up to five refused offers twice a second, and in the end every 30 s.

**Tests.** `TestTheLaterPublisherKeepsTheNameUntilItHasGone` (`lab/sim`) tells random stories of two or three publishers, with kills, drains, pauses, cuts, outages of
NATS and clocks that disagree. It runs 16; 700 passed with `-rivals 700`. `TestTheLaterOfTwoPublishersHasTheNameWhileItSends` (`internal/relay`) has stock publishers,
and `TestAPublisherThatWasTakenOverDoesNotComeBack` (`internal/server`) real sockets. `TestOfPublishersThatBeginTogetherOneKeepsTheName` (`lab/sim`) passed 300 stories.
On real processes, through two rolling upgrades and a loss of NATS, no viewer saw the earlier publisher in 24 cases, and it was back 2.05 s after the later was killed.

**What is left.**
- A stock encoder that reconnects says nothing that a new one would not, so it counts as the later. Its token may be shared, and its address may have changed.
  `TestADisplacedStockEncoderThatReconnectsStaysDisplaced` is expected to fail.
- Two relays that cannot reach each other each show their own publisher. One side cannot tell the cut from the other's death, and to go dark for it would lose a healthy camera.
  `TestRelaysThatCannotReachEachOtherShowOnePublisher` is expected to fail. Not tried: to have the later one vouch for itself on its standby, where that is the other's relay.
- Without NATS, in a cluster of more than five, a rival outside the first four relays of the camera's order is found only as the search comes round to it.

**What an attempt to break it found.**
- An earlier publisher that was away for over a minute, and came back while NATS was down, was never compared with the later: it had a new session, so its relay did not know
  that it had been away. A start on a session that is new, or has just been silent, now counts as a return. `TestAPublisherThatWasAwayForTheTakeoverIsFoundOutWithoutTheBus` fails without that.
- A publisher's age left out its machine's sleep, so it could wake as the later. On Linux the sleep is now added (`client/asleep.go`, `TestAPublisherIsNoYoungerForHavingSlept`).
  No real suspend was tried, and on other systems it is still left out.
- Still open: a slow camera can take over 3 s to have its name back, since the wait is followed by a keyframe's and each step takes a frame. At 2 frames a second one took 3.1 s, and of 300 stories at 10 a second 9 had a step that took too long. To drop the packets held meanwhile did not help.
  `TestASlowCameraHasItsNameBackWithinThreeSeconds` is expected to fail.
