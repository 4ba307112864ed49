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
