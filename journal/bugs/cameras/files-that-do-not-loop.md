# Files that did not loop cleanly

Found by a tester of the clients.

**How it showed.** `file:///clip.mp4` never gave a picture. A bare `.h264` or `.hevc` file was dark for 1.5 to 2 s at each loop, and MPEG-TS with B-frames lost what came before its second keyframe.

**The cause.** The URL was taken for a live source. For the others ffmpeg cannot seek to the start: not at all in a bare stream, and in MPEG-TS only to the first picture's time of showing, which is after its packet.

**The fix.** A `file://` URL is a path. The others are fed to ffmpeg again and again (`camera/loop.go`): a bare stream from its first IDR picture, and MPEG-TS whole, if it begins with one, or with MPEG-2's sequence header, and has B-frames.
Every other file is looped as before. With real processes, such files of 4 s then had no gap, with longer sound, a cut-off end or timestamps that wrap too.

**The tests.** `TestAFileThatIsNamedByAURLIsPlayedAsAFile`, `TestABareStreamInAFileLoopsWithoutABreak`, `TestMPEGTSWithBFramesInAFileLoopsWhole` and `TestEachPassOfAFileIsLikeTheFirst` fail without it.

**The cost.** Up to 32 MB of a file are read as it is opened, to tell its kind.

**What is left.** The decoder is not emptied between passes, so a file that does not begin with an IDR picture would be garbled at each, and is left to ffmpeg's seeking.
And ffmpeg joins timestamps only where they go back by over a tenth of a second, so `TestMPEGTSOfAFewPicturesInAFileLoops` is expected to fail.

Two more tests, also expected to fail, show the first of these on files that were cut from open groups. MPEG-TS loses its first 15 pictures of 45 in every pass but the first (`TestMPEGTSThatBeginsWithNoIDRPictureLoopsWhole`),
and the decoder of a bare stream ends with each pass (`TestABareStreamWithNoIDRPictureLoopsWithoutABreak`). Nothing more was tried.
