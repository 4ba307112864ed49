# A relay with an empty disk denied the camera that it had just had

**Found by** an independent test of `e0295162`, on real processes.

## How it showed

A camera had no standby yet. Its relay was killed, and came back at once with an empty disk. For half a second it gave complete lists without the camera, and 404, while its peers listed it.

## The cause

A relay that restarts awaits the cameras that its disk names. With no disk, nobody awaited them. The peers remembered the camera, but a `Statement` did not carry that.

## The fix

`Directory.LastSeenOn` is what a peer remembers of a relay's cameras. A relay that has just started asks for that with each `Statement`, and treats it as awaited. Its own `Statement` says that it has just started, so a peer awaits the same cameras and does not deny them either.

The peer's greeting on the Bus could have carried the names, but a relay also starts while the Bus is down. Making every new relay's lists incomplete for 5 s would have held up new clusters for nothing.

## The tests, and the cost

`TestNobodyDeniesACameraWhoseRelayIsBackWithAnEmptyDisk` and `TestARelayThatHasJustStartedIsToldWhichCamerasItHad`. On real processes, no list lacked the camera in four rounds.

A camera that is switched off in its relay's first 5 s gets 503 for a few seconds, and then 404. Relays of `e0295162` ignore the new parameter and field, so the fix holds once the peers are upgraded.
