# A quarter of a WHIP encoder's picture was delivered as whole

**Found by** an independent test of the connectors. An encoder set RTP's marker after each of four slices, and viewers got the first slice of each keyframe.

**Cause.** The framer ended a frame at its first marker.

**Fix.** Once a slice has followed a marker with the same timestamp, each marked packet is held until the next shows whether its picture has ended.

**Tests.** `TestAMarkerAfterEverySliceEndsNoPictureEarly`.

**Cost, and what is left.** Such an encoder's frames end one frame later. Its very first false marker cannot be known for one without making every encoder wait.
