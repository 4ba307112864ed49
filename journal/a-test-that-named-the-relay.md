# A test that named the relay failed on a starved host

**How it showed.** `TestAnyRelayLeadsToTheCameraAndAnswersForAll` failed now and then. With three copies on one core of a busy host, it did so three times in 24.

Found by a tester.

**Cause.** The test took it that viewers are always sent to the relay where the camera began. But a relay that is kept from its core has no room, so in those three runs they were refused with "short of CPU", or sent to another.
The tester also saw the camera fail over, as it should when its relay is silent and its standby is not. The system was right each time.

**Fix.** The test has a witness of the host. While that has seen no stall of 20 ms, all is judged as before, at the first try. After one, the same checks must pass together within 30 s, by where the camera is then.
If they never do, it fails, unless a relay still has no room: then it is listed as not judged.

**What it cost.** On a host that has stalled, an answer that is wrong only now and then can pass.
