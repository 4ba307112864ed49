# FLV by HTTP was recorded two frames early

**Found by** an independent test of recording. At two frames a second, each was dated 1.01 s before it was sent. So were fragmented MP4 and Matroska, and the last frames of MPEG-TS at a stop.

**Cause.** ffmpeg holds a picture of MPEG-TS for two intervals. A live age counts those for every format, as a margin, and the recording took them off as a fact.

**Fix.** They are not taken off in a container with a header, or once the stream has ended, nor in finding a picture's position (`dater.unparsed`). The same frames are now within 0.01 s.

**Test.** `TestAFrameIsRecordedAsEarlierOnlyByTheWaitThatItsContainerCauses`.
