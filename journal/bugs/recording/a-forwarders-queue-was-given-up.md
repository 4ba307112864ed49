# A forwarder's queue was given up after a minute

**Found by** an independent test of [the fix for cameras that serve one client](a-one-client-camera-is-not-called-again.md), which caused it.

**How it showed.** A forwarder's far link was out for 85 s. The agent hung up, the queue was dropped, and the exit status was 0.

**Cause.** Any call that reached a host and brought no video counted as the camera's refusal.

**Fix** (`refusals.go`). Calls that fail with no word count only if the old connection brings something else meanwhile: sound, a report or the answer to a keepalive. TCP keeps order, so no video is queued before that. Otherwise the connection has its ten minutes.

| On the real programs, the forwarder | Frames before | Now |
|---|--:|--:|
| leaves RTMP calls waiting, or drops them | 97 | 1,029 |
| leaves `tcp://` calls waiting | 99 | 1,031 |
| drops `tcp://` calls, and ends the connection at a half-close | 98, with status 0 | 98, with status 1 |

**What cannot be had.** The last of those does just what a one-client camera does, and bare TCP has nothing to ask it. The log and the exit status now say from when video may be missing.
A trial call while the source is healthy would show whether it serves two. That was rejected: a camera that gives its one place to the newest caller would lose video with no fault at all.

**Cost.** A one-client camera that says nothing on either connection is unrecorded for ten minutes, not one: `TestAOneClientCameraThatSaysNothingAtAllIsRecordedAgainAfterAMinute` is expected to fail. One on `tcp://` that has had to make way ends the run with status 1, though it may have had no queue.

**Tests.** `TestAQueueBehindAForwarderOutlastsAnOutageOfMinutes` and `TestARunFailsIfAConnectionThatMadeWayMayHaveHadAQueue`. `TestAQueueBehindAForwarderOfBareTCPIsKeptThoughItDropsCalls` is expected to fail.
