# Changing a camera's source without a keyframe

**The problem.** In a drain the camera moves to the next relay while viewers of both are watching. The easy way is to start
every new session on a keyframe. But that is three keyframes at once on an uplink that is nearly full, and they are rationed.

Every session of one timeline carries the same packets, so a packet is known by its timestamp and its place in its frame. A
relay appends one only if it comes directly after its track's end, from whichever session has it first. What is left is to
prove that a new session's first frame follows the last one held.

- *Send the last frames again.* It proves itself, but costs an uplink that has no room. Not built.
- *Send only the last packet of the frame before.* Dropped on paper: on a session that is being used a second time, a frame
  of one packet would seem to follow whatever that session sent last, and a viewer would get a gap with no keyframe.
- *Name it.* A marker with no payload, the *seam*, carries that frame's timestamp. It has a sequence number, so it is
  repaired and ordered like the video. This is what ships.

The direct path beats the one through the old relay, so a seam usually names a frame that has not yet come. The new stream
waits up to 120 ms for it, and then settles for a keyframe.

`go test ./internal/send/upload -run Handover` moves a camera on 6.5 Mbps at twelve points of a frame's sending, with a backbone
of 10 ms. Neither relay misses a frame on any layer, and no keyframe is asked for.

That needs the new relay to hold the frame that the seam names. One that had been killed and restarted was still the camera's standby by name, so the camera
was sent there 30 ms after reconnecting, and all its viewers froze for 0.3 s. A camera that others pull now leaves only when its standby has been pulling it for a second
(`regressions/heir-restarts.yaml`: 3 of seeds 1-40 froze before, and none since).

The moment matters too. A camera is asked to go when its last viewer has been handed over, which is at a keyframe. A frame that is half sent is sent again whole,
and on an uplink with a tenth to spare that made the next ones late. The publisher now waits, for up to 2 s, until it is between frames with no backlog. With keyframes
of five mean frames on 5.8 Mbps, 70 drains froze viewers 20 times before, and 3 times since. Those three came of two keyframes 350 ms apart, at a viewer's handover.

## Publishers that cannot be asked the time

A browser or OBS answers no Ping, and starts each layer's timestamps anywhere. Most do repeat a packet when asked, so the
relay asks for one a second and has a round trip. The packet that arrives soonest after its timestamp took no longer than
that, and sender reports add the time spent encoding. In `go test ./internal/relay/ingest`, with clocks 300 ppm off and 2% loss,
frames are dated 0 to 50 ms early and never late, and the layers agree within 3 ms.

This is an estimate and not a bound. A sender that repeats nothing is timed by its handshake, and one that sends no reports to
encode in 10 ms. Where that is wrong, its frames are older than they seem.
