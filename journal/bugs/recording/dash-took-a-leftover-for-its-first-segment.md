# DASH recorded an earlier flight, if its manifest had no date

**Found by** a review of [the fix before](dash-recorded-an-earlier-flight.md), and then shown on the real programs. The agent joined while its packager was held up, and the manifest came with no `Last-Modified`. Frames 60 to 209 of an earlier flight were recorded as this one's, with status 0.

**Cause.** A file's old date counted only if the manifest's own date was right, or the segment before had a later one. With neither, the server was assumed to date all its files early. So it was if the manifest had been written before its own start.

**Fix.** The manifest's date is no longer read. A file that is dated before the presentation is a leftover, until the server has been seen to write one with an early date (`hls/leftover.go`). In that doubt the follower watches a segment that is not yet due, and so measures how early the dates are.

**Test.** `TestALeftoverIsNotReadThoughItIsTheFirstSegmentAndItsManifestHasNoUsefulDate`.

**Cost.** A server whose dates are early is joined up to one segment later. One that presents finished files as live by the clock, with their old dates, is not read, whatever its manifest's date. The log says why.

**What is left.** If the segments have no `Last-Modified` either, nothing tells a leftover from such a server's file, and it is read: `TestALeftoverIsNotReadThoughItsServerDatesNoFile`.

**Undone.** The fix [lost whole flights](three-fixes-of-sources-did-more-harm-than-their-bugs.md). This bug is open again, and its test is expected to fail.
