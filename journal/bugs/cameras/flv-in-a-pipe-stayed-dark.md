# FLV in a pipe was dark for good after new settings

**Found by** a reading of the known issues. An encoder changed its size, and said so only in a new FLV header. The agent withheld every later picture, and ran on.

**Cause.** ffmpeg keeps that header to itself, so pictures are checked against the old one. Over a connection the agent dials again, and for a pipe it did nothing.
A pipe that merely sent no keyframe for 20 s after a loss did get a new decoder, which lacked the header, and so was dark for good too.

**Fix.** After 20 s of keyframes that mend nothing, a named pipe's writer is hung up on, and on standard input the agent exits with the reason, so that a supervisor starts both again. A pipe that only lacks a keyframe is waited for.

**Test.** `TestAPipeWithAHeaderIsGivenUpOnlyIfItsKeyframesMendNothing`. On the real programs the agent exited with 1, 20 s after the change.

**What is left.** The 20 s, and all of it while recording, where to hang up would lose video. To show those pictures at once, the agent would have to read FLV from a pipe itself.
