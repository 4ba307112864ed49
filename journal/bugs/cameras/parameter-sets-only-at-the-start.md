# Bare H.264 with parameter sets only at its start is dark after a silence

Found by a tester.

**How it shows.** On standard input, it was silent for 4 s, and had no picture in the 29 s after. After a silence of 2 s it came back.

**The cause.** A decoder is ended after 3 s of silence, and the next one has no SPS or PPS.

**What was considered.** No fix was run. To keep the decoder, as for FLV, would not do: a bare stream's pictures are counted, so the silence would stand as a backlog, and the agent would hang up for that. The next ffmpeg must be given the parameter sets first, and for that the agent must read the pipe itself.

It was [fixed in that way](pipes-whose-headers-were-out-of-reach.md).
