# The gateway hung up on a recorded pilot who was outranked

**Found by** an independent test of cameras.

**How it showed.** A recorded pilot was a camera's spare. About 7 s after the main encoder came up, the gateway disconnected the flying pilot, and the recording lacked all until the next call.

**Cause.** Any loss of the camera's name was taken for the pilot's own new call at another gateway.

**Fix.** A recorded pilot who has lost the name is hung up on only if nothing has come since, for 10 s or for as long as its link may take to retransmit (`tenure.abandoned`). One who sends is a spare.

**Test.** `TestARecordedPilotWhoLosesItsCameraIsKeptWhileItSends`.

**Cost.** An old connection that delivers its queue after the move, and is then never closed, keeps its place for 10 minutes.
