# How many clients a camera serves

**The problem.** A recorded source falls silent and turns new calls away. [A camera that serves one client](../../bugs/recording/a-one-client-camera-is-not-called-again.md) needs a hang-up, and [a forwarder whose far link is out](../../bugs/recording/a-forwarders-queue-was-given-up.md) needs patience.
Either loses video if it is taken for the other: ten minutes of the first, or the queue of the second.

| Option | Outcome |
|---|---|
| Always wait | Every one-client camera whose session dies is unrecorded for ten minutes, where most now are for 11 s |
| Always hang up | Every outage behind a forwarder loses its queue |
| Call twice at the start, and see whether both calls bring video | Weighed, and not built. It settles only a camera that serves many. A one-client camera looks the same with a forwarder and without. And the trial costs video with no fault at all: from a server that gives its place to the newest caller, shares one pipe among its callers, or takes the abandoned call as its next session |
| Let the operator say, with `--source-clients 1` or `many` | Taken. With `1` the connection makes way after 7 s of silence, or 43 s if each call is left waiting, where it took 600 s if calls got no word. With `many` it is kept, where bare TCP made way after 7 s |

With no flag, the rules stay as they were. The log names the flag in both doubtful cases, and a hang-up with no word from the camera now fails the run in RTSP and RTMP too.
What is left is in [the limits](../../../docs/limits.md#a-camera-that-serves-one-client-or-a-forwarder-whose-link-is-out).

**Tests.** `TestAOneClientCameraThatSaysNothingAtAllIsRecordedAgainIfTheOperatorHasSaidSo` and `TestAQueueBehindAForwarderOfBareTCPIsKeptThoughItDropsCallsIfItsCameraServesMany`.
