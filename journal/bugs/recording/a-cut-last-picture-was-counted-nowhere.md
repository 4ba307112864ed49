# A last picture that a hang-up cut off was counted nowhere

**Found by** a review of [the last picture of a flight](the-last-picture-of-a-flight.md), which left it so on purpose. A whole last picture of MPEG-1, -2 or -4 with no mark of its end was also left out.

**Fix.** If a source's connection ends within a picture, in MPEG-TS, RTP, RTMP, FLV or fragmented MP4, that counts as a loss. A last picture of MPEG-1, -2 or -4 is recorded unless a length shows it to be cut, since [every such picture is now decoded](mpeg-was-sound-without-a-check.md) before it is called sound.

**Tests.** `TestALastPictureThatAHangUpCutsOffIsCountedAsLost` and `TestAWholeLastPictureOfMPEG2IsReadThoughNothingMarksItsEnd`. `TestALastPictureWithNoEndMarkIsReadIfItIsWhole` wanted no word of a cut picture, and now wants one. In `TestAnEndWithNoPictureOrByOurOwnStopIsNoLoss`, the open picture now has a length that shows it to be cut.

**Cost.** ffmpeg cuts off the last picture of over a quarter of its SRT flights. Each of those now gives a line in the log, counts for the alert, and makes the run's exit status 1.
