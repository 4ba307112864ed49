# Files that do not loop cleanly

Found by a tester of the clients.

**How it showed.** `file:///clip.mp4` never gave a picture. A bare `.h264` or `.hevc` file is dark for 2 s at each loop, and MPEG-TS with B-frames loses what comes before its second keyframe.

**The cause.** The URL was taken for a live source. For the others ffmpeg cannot seek to the start: not at all in a bare stream, and in MPEG-TS only to the first picture's time of showing, which is after its packet.

**The fix.** A `file://` URL is a path.

**The test.** `TestAFileThatIsNamedByAURLIsPlayedAsAFile` fails without it.

**The cost.** None.

**What is left.** The two loops. `TestABareStreamInAFileLoopsWithoutABreak` and `TestMPEGTSWithBFramesInAFileLoopsWhole` are expected to fail. To feed ffmpeg the bytes again and again should mend both, and was not tried.
