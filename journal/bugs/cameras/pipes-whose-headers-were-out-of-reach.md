# Pipes whose parameter sets were out of reach

**Found by** earlier tests of pipes, and shown again on the real programs.

**FLV with new settings** had no picture after the change, since ffmpeg keeps a later header to itself and our check read by the first. Package ingest now reads FLV of H.264 or H.265 from a pipe or `tcp://`, with RTMP's reader of tags: 90 frames of 90.
Such a source is therefore recorded as it came, and outlives its decoder. `TestAPipeOfFLVIsShownAfterItsEncoderHasChangedItsSettings` and `TestFLVIsReadHoweverItIsCutUpOrCutShort`.
A first version kept a late writer's backlog for the next that wrote into the same open pipe: `TestALateWriterThatIsRestartedIntoAnOpenPipeStartsAfresh`.

**A bare stream** with its sets only at its start lost them with its decoder, and its writer was hung up on. They are now kept, and given to the next decoder before the pipe (`camera/bare.go`). It came back after each of two kills. `TestBareH264WithParameterSetsOnlyAtItsStartOutlivesItsDecoder`.
In a first try the rest of a half-read slice ran on from the PPS, and spoiled it. A unit that decoders skip now takes that.

**A fault of reading FLV by SRT,** found by an independent test of it. After one loss in 256, a trailer passed for the header of a tag of 590 kB, which was waited for: 7.8 s were dark, and a second loss threw 174 whole frames away.
The search now goes by trailers, which point back to what has come: `TestAFalseTagAfterALossHoldsUpNoTrueOne`.

**Cost.** One more copy of such a pipe's bytes.

**What is left.** FLV by SRT has been read so since (`TestFLVBySRTIsReadThroughANewHeaderAndALoss`). FLV over HTTP, and pipes off Linux, are still read by ffmpeg.
