# A thin bare stream that was joined midway was dark for minutes

**Found by** an independent test of pipes. H.265 with a keyframe every 20 s had no picture for over 90 s.

**Cause.** ffmpeg looks for a format only each time that it has read twice as much, and was given up before its next look.

**Fix** (`camera/midstream.go`). If a pipe's first start codes are all those of such a stream, it is read away up to its next parameter sets. To name the format to ffmpeg would have left its probe waiting for the pictures' size.

**Tests.** `TestThinBareH265ThatIsJoinedMidwayIsShownFromItsNextKeyframe` and `TestNoOtherFormatIsReadAwayAsABareStream`.

**Cost, and what is left.** Only Linux can look into a pipe. A stream of under two pictures a second is still left to ffmpeg.
