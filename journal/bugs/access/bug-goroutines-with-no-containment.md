# Four goroutines had no containment

Found by a review of the design.

**How it showed.** Only in tests: no such panic is known. One in a recorder, an encoder or a publisher would have ended a whole gateway, and one in reading a clip's piece a relay.

**Cause.** Each goroutine must remember to recover, and these had not.

**Fix.** `contain.AsError` serves them all. The recorder counts the frame as lost and begins a new piece, the encoder or publisher is started again, and the clip fails.

**Tests.** `TestAPanicOverOneFrameIsAListedLossAndRecordingGoesOn`, `TestAnEncoderOrDecoderThatPanicsIsStartedAgain`, `TestAPanicOnAPublishersLoopStopsOnlyThatPublisher`, `TestAPanicInReadingAPieceFailsOnlyItsClip`.

**Cost.** A panic in a Go program's `OnKeyframeRequest` now stops its Publisher with an error, and not the program.
