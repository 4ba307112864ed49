# Over RTMP, a loss just after a keyframe was not noticed

Found by a tester of the clients, in the fix of a source's losses.

**How it showed.** With frames 1 to 11 of a period lost before the container, the old view passed for live until the next keyframe. One gradual keyframe also passed for a whole refresh.

**The cause.** A keyframe that begins with a container's record was not read, so the next picture's number was compared with nothing.

**The fix.** The record is skipped by its own lengths (`camera/record.go`). The test then showed a race: in a burst, a keyframe could be heeded before its bytes had shown it to be gradual. It now waits for them.

**The test.** `TestALossJustAfterAKeyframeIsNoticedInAContainerWithAHeader` fails without it.

**The cost.** Darkness until the next keyframe, in that case.
