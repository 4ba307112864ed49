# Pictures with no timestamps were misdated when their rate changed

**Found by** an independent test of [counting them](pictures-with-no-timestamp.md). With one timestamp in ten, a halving of the rate put frames up to 0.3 s early, with false holes.

**Cause.** The count goes by the last rate. That is right for the live picture, where a source that slows looks like one that falls behind. A recording can wait to see.

**Fix** (`archiver/recount.go`). A counted picture waits for a later one with a timestamp, and is put between its neighbours by its place in the order of showing.
Without B-frames, if both of those were as long on their way, its own arrival says where the rate changed. A jump, a loss or a stall leaves the count as it is.
On the real programs, every frame was then within 5 ms through a halving, a doubling and a pause.

**Tests.** `TestPicturesWithNoTimestampsKeepTheirTimesWhenTheirRateChanges`, and the others in its file.

**A fault of the fix,** found by an independent test of it. If the link's delay changed by 80 ms in a pause of 2 s, pictures were spread over it, and no hole was listed. Arrivals now count wherever they say more than that change could, and among B-frames a silence leaves the count as it is: `TestCountedPicturesAreNotSpreadOverAPause`.

**Cost.** Such frames reach the disk up to 0.55 s later.

**What is left.** To wait the whole 0.7 s that the standard allows would let a kill cost over a second. So the first pictures of so long an interval keep their count: `TestACountedPictureKeepsItsTimeThoughTheNextTimestampIsLongInComing`. Among B-frames, a change is spread evenly between two timestamps.

The first of those [was mended later](written-frames-are-dated-again.md).
