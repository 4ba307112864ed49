# Bug 37: a relay lost a camera for good, and said that it flowed

Found by the review of the relay.

**How it showed.** After a camera restarted on another relay, a viewer had no picture for the remaining 4 min 19 s, and was never told to leave.
When the later of two publishers died silently, nobody had a picture for 30 s, though the earlier was sending.

**Cause.** A session that one on another timeline had displaced never claimed the camera again. A pull was attached only when its usefulness changed, and a
publisher only when the camera was dry, which the displaced one's own packets prevented.

**Fix.** A displaced publisher's packets no longer count as the camera's, and a displaced first-hand pull is attached again. That alone still let a stale pull
show the old camera for a moment, and let the earlier of two publishers keep the name after a pause of the later. So a pull may now change the camera's timeline only if
nothing nearer to the camera is flowing (`ingest.Session.Defer`), and publishers are [put in order](../publishers/bug-26-a-displaced-publisher-came-back.md).

**Cost.** None with one timeline.

**Tests.** `TestTheCameraComesBackFromAPassingPullOnAnotherTimeline` (`internal/relay`); `TestACameraThatRestartsElsewhereIsNotLostToAStalePull` and
`TestAPublisherThatWasDisplacedTakesOverFromOneThatDies` (`lab/sim`).
