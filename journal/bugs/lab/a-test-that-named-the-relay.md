# A test that named the relay failed on a starved host

**How it showed.** `TestAnyRelayLeadsToTheCameraAndAnswersForAll` failed now and then. With three copies on one core of a busy host, it did so three times in 24.

Found by a tester.

**Cause.** The test took it that viewers are always sent to the relay where the camera began. But a relay that is kept from its core has no room, so in those three runs they were refused with "short of CPU", or sent to another.
The tester also saw the camera fail over, as it should when its relay is silent and its standby is not. The system was right each time.

**Fix.** The test has a witness of the host, and of each relay's room. It tries again, for up to a minute, only if all that was wrong has its own excuse:

- a viewer was seated elsewhere, sent on or refused as busy, and the camera's relay had just said that it had no room, on a host that has stalled; or the camera has moved, after a stall of 100 ms;
- after such a stall the operator missed a camera that was silent or had moved, or a viewer that had moved or whose relay took a second to answer.

Anything else fails at once, and the test is never skipped. It passed 24 times of 24 with three copies on one core, 8 of them after an excuse.

**A fault of the first fix,** found by a review. After any stall of 20 ms it tried everything again. Stopped for 120 ms in every 820, it passed relays that once gave a 404, seated a viewer in the wrong place,
refused one for no cause, or lost one for the operator. With relays that never had room it was skipped. All five fail now.

**What it cost.** A host that stands still half of the time, for a whole minute, still fails the test.

Two others checked the replacement with worse systems, and each made it stricter: a wrong answer is now excused only by evidence of its own, and a lack of room only after 400 ms of lost time. A third found that a stall of 100 ms still forgave a needless move of the camera. It now also takes 250 ms lost within half a second, or a relay that was rightly out of room.

`TestARenewalCountsTowardItsTokensSessions` failed once in the same way: the host stalled again and again, and the relay rightly refused newcomers as short of CPU. After 400 ms of lost time, and for that refusal alone, it now offers again and insists. The answers that it requires are the same.

`TestACameraWhoseClockIsSetBackComesBack` twice found its port in use, the second time one that nothing else is given. By inference, an ffmpeg that another test was starting held the socket with which the port had been found free. It is now found by dialling.
