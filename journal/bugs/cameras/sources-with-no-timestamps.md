# A source with no timestamps was dark unless it ran at 25 frames a second

Found by a tester of the clients.

**How it showed.** MJPEG over HTTP gave no picture at 30 or 15 frames a second, and at 15 its viewers were told that it had fallen behind.

**The cause.** ffmpeg counts such a stream's pictures at 25 a second, and we took that for the source's clock. So it does with bare H.264 or H.265 that names no rate.

**The fix.** The agent watches such a source for 3 s, and counts its pictures at the rate at which they come, if that is even to 10 ms and a usual one (`untimed.go`). A backlog then shows as it does for any other.

To date pictures by their arrival, or to take any rate, would have shown every camera. But MJPEG often outruns its link, and its pictures then come evenly, at the link's pace, from a queue of seconds. They would all have passed for fresh.

**The cost.** Such a source's first picture takes about 2.5 s longer, even at 25 frames a second, and up to 3 s more on a link with much jitter.

**The tests.** `TestASourceWithNoTimestampsIsShownAtItsOwnRate` fails without the fix. Also `TestOnlyAUsualRateIsTakenForACameras`.

**What is left.** Both are expected to fail.

- A camera with a pace of its own is still dark, and the log says why. One that leaves pictures out, or slows down, is behind by each for as long as its connection lasts (`TestASourceWithNoTimestampsNeedNotKeepAUsualRate`).
- A link that carries, evenly and to within 0.5%, a usual rate below the camera's is taken for the camera (`TestALinkThatCarriesJustAUsualRateIsNotTakenForTheCamera`). That was so of one rate, and is now of fourteen.

The `X-Timestamp` that some servers give each picture would mend both for those. It was not tried: ffmpeg drops it, so the tap would have to read the stream.

## Two more faults

Found by a tester of the camera's sources.

**B-frames were not counted in a bare stream,** since only timestamps told of them. At 15 frames a second, pictures of 472 ms passed for 283.
They are now taken from the encoder's settings and the SPS (`opening.go`), which gives what MPEG-TS does. The tester's three cases went from nearly every frame late to none shown, and `TestTheBFramesOfABareStreamAreCounted` fails without the fix. H.265 was not run.
Without the settings, as many B-frames are assumed as the SPS nests. That overstates a stream which declares more than it uses, and understated a long run. So the order in each picture's first slice is read too, in H.264 and H.265, and the longest run of B-frames counts (`sequence.go`).
That costs a second copy of each packet through a pipe. `TestBFramesThatABareStreamDoesNotNameAreCounted` and `TestThePicturesOwnOrderTellsOfTheirBFrames` fail without it.

**A link that was rough in the first 6 s left a healthy camera dark for good,** since its rate was never sought again. It now is, until a picture has been shown. Once one has held for 13 s the agent connects again, which drops what has queued, and counts afresh.
The tester's cameras were back 16 s after their links had calmed. `TestARateThatARoughLinkHidIsFoundOnceItIsCalm` covers the search, but not the hanging up.
The cost: a thin link that carries just a usual rate for that long is taken for the camera whenever it does so, and not only at the start. A source that pushes must call again.

## Bare MPEG-2 that loses pictures

Found by a tester, and still open. Over `udp://`, one outage of 0.3 s left it dark for the 40 s that were watched, as having "fallen 300ms behind". With no loss it was shown throughout, and in MPEG-TS it came back after each of six outages.

**The cause.** ffmpeg counts the pictures that come, so those that were lost look like a backlog that never drains. Nor does the agent hang up, since a new connection would forgive a true one.
`TestBareMPEG2IsNotLateForThePicturesThatItLost` is expected to fail. No fix was tried. The time code in each group's header, which ffmpeg does not stamp by, would tell a loss from a queue.

In two of the tester's runs it was behind from its start, before any outage was made. That did not happen again in two runs, and has no test.
