# Cameras that ffmpeg plays were dark

**Found by** an independent test of the connectors. One had an SPS two bytes short, one Base64 with no padding in its SDP, and one ended its lines with LF alone.

**Cause.** The libraries refuse all of each for that.

**Fix.** An SPS is used if all before its VUI can be read. Parameter sets in an SDP are padded, or else left out. RTSP's lines are given their CR as they are read.

**Tests.** `TestAPictureNeedsNoneOfItsVUI`, `TestADescriptionIsReadThoughItsParameterSetsAreMisspelt` and `TestRTSPsLinesMayEndInABareNewline`.

**Cost, and what is left.** One more copy of RTSP's bytes.
