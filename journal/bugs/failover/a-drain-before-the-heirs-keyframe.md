# A drain froze other relays' viewers, if the publisher took no keyframe requests

Found by a tester of the relays' failover, on real processes.

**How it showed.** A Go publisher made a keyframe every 4 s, and its viewers were on a relay that pulled. Four drains of six froze them for 1.6 to 2.3 s.
So did a camera's move to its viewers, with no fault, for those on a third relay.

**Cause.** The camera was sent off a second after its heir had begun to pull. But a pull starts with a keyframe, so the heir had nothing yet to go on from.
A viewer on the camera's own relay hid that, since it holds the camera until a keyframe.

**Fix.** The camera stays while its heir waits for a keyframe on a layer that another relay plays (`relay/drain.go`).

**Test.** `TestADrainFreezesNobodyWhoseCameraTakesNoKeyframeRequests`. Of its 20 seeds 11 froze, for up to 1.7 s, and now none does.

**What it cost.** Such a drain or move takes up to a keyframe period longer. A drain still sends the camera off after 20 s.
