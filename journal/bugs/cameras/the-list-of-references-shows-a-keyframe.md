# A lost keyframe passed for a pause, and a pause for one

**Found by** independent tests of [the check for lost keyframes](a-pause-passed-for-a-lost-keyframe.md). Where `frame_num` wraps, the picture after a gap has the same number in both cases.

**Cause.** Only that number was read. But an IDR picture empties the decoder, so the picture after it has one reference to list, where x264 by default lists three.

**Fix** (`camera/reaches.go`). A P slice's header gives how far back its list goes. One that goes further than its number allows rules a keyframe out, once the stream has been seen to shorten its lists after one.
One that lists just as many as its number, and fewer than the stream ever does by choice, shows a lost keyframe, even with no gap in the timestamps. Distances are used and not the list's length, since x264 lists a picture up to three times for its weights.

**Tests.** `TestAListOfSeveralReferencesTellsAPauseFromALostKeyframe` and `TestNoListOfAWholeStreamPassesForALoss`, on x264's own streams.

**A fault of the fix,** found by an independent test of it. With 15 references, those copies push the oldest out, which passed for a loss: `TestAFullListThatMakesRoomForCopiesIsNoLoss`.

**Cost.** A few more fields of each header.

**With one reference there is no fix,** as in x264's `veryfast`. `TestWithOneReferenceAPauseAndALostKeyframeHaveTheSameHeaders` makes both streams: each picture has the same numbers, list and timestamp in both, and both are valid.
So a rule shows both or neither. The issue is then settled by whether the encoder has paused before, as it was. Fields, and containers that ffmpeg reads with a header, are not helped either.
