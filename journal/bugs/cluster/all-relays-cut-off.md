# All relays were cut off from each other (in part)

**Found by** developers, in the twins of the scenarios without NATS. Viewers beyond their camera's relay could wait over 3 s.

**Cause.** A viewer waited a second before it went to a camera on a relay that was cut off, since such a camera is about to leave, and its own relay can then pull it. One that is cut off too cannot.

**Fix.** It does not wait then. Twenty viewers of one camera on four relays, on six seeds, were dark for 1.0 s at the median and 1.9 s at most, for 1.8 and 2.9.

**Test.** `TestViewersGoStraightToTheirCameraWhenNoRelayHearsAnother`. It was not run on real processes.

**Cost.** If the camera does find a third relay that is in touch, such a viewer fails over twice.

**What is left.** `TestThePromisesHoldThoughNoRelayHearsAnother` is still expected to fail.

- Only a camera's own relay can show it, so its viewers wait if that one is full. In `last-seats`, with 58 viewers for four relays of 20, about ten do. No relay hears of another's free seats, to send a camera there.
- A drain freezes a few viewers for just over 200 ms. The old relay's word that it has stopped must go by way of the viewer, which takes a round trip. To start without it would be two feeds.
