# The live decoder decided what was recorded

**Found by** an independent test of recording. Killing the decoding ffmpeg hung up on a healthy pusher. With the decoder on a ninth of a core, about 200 of 360 frames by UDP were lost.

**Cause.** The connection ended with its decoder, and was not read while 16 units waited for that.

**Fix.** A connection is read by a goroutine of its own, into the replay that the gateway already had (`connection.go`). A decoder that is 5 s behind goes on from the newest keyframe, and a new one starts at the last. The source's backlog is kept across decoders.

**Tests.** `TestNeitherAStallNorTheDecodersEndCostsARecordingAnyUnit`.

**Cost, and what is left.** Up to 16 MiB of memory. A file that is pushed at full speed is read at up to 1,000 pictures a second.
