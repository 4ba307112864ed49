# A named pipe that was silent for 3 s was dark for good

Found by a tester.

**How it showed.** The writer of a named pipe was stopped for 4 s. With FLV or NUT no picture ever came again, and with MPEG-TS the writer was killed. Also, `camera /dev/stdin < flight.mp4` never had a picture.

**The cause.** The watchdog started another ffmpeg, which had missed the header; and between the two the pipe had no reader. Only standard input had been spared that. And ffmpeg was given standard input only if that was a pipe.

**The fix.** A named pipe with a header is given up for a silence only once another has taken its name. Any is held open from one ffmpeg to the next after a silence (`camera/fifo.go`). In the tester's three cases the picture then came back within 1.3 s of the writer, with no late frame.

**The test.** `TestANamedPipeWithAHeaderIsGivenUpOnlyOnceItIsReplaced`, `TestTheWriterOfANamedPipeOutlivesItsSilence` and `TestAFileCanBeRedirectedToStandardInput`.

**The cost.** The log no longer tells of such a pipe's silence. A writer that hangs with the pipe open keeps it, so end that one before starting another.

**A tester of the fix** found that an encoder which was restarted into a pipe that stayed open was now dark for good: the old ffmpeg swallowed its header. After 0.4 s of silence ffmpeg is now held still, and the next bytes are looked at. If they begin a container, they go to a new ffmpeg (`TestAnEncoderThatIsRestartedIntoAnOpenPipeIsReadFromItsHeader`). If 4 s of what is written makes no picture, the writer is hung up on, as it always was after 3 s (`TestAWriterWhoseHeaderWasSwallowedIsHungUpOn`). A second tester found that holding it only after 3 s missed quicker restarts; theirs, after 0.1 to 2 s, are now back 2 s later. One that is quicker still is hung up on.
A source of under 2.5 frames a second can wait 20 ms for that look, which its age does not count.
Only Linux can look into a pipe, so elsewhere a named pipe keeps its watchdog, and this bug.

**What is left.** That hang-up also strikes a writer whose video stalls for 4 s while its sound goes on, as it always did, since we cannot tell the two apart. To wait 10 s was tried, and kept an encoder that restarts at once dark for 14 s. `TestAWriterWhoseSoundOutlastsItsVideoIsNotHungUpOn` is expected to fail.
