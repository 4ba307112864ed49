# Frames with no timestamp kept a time that had proved wrong

**Found by** independent tests of recording, and left open by [two](frames-with-no-timestamps-were-misdated.md) [earlier fixes](counted-pictures-were-misdated.md).

**How it showed.** MJPEG was up to 2.8 s late after a thin link, and 8 s after a backlog at its start. The first picture of a camera that slowed was an interval early. So were those of MPEG-TS whose next timestamp was over 0.55 s away, by up to 0.1 s.

**Cause.** A frame must be on the disk within a second, and could never be dated again. What showed its true time came later.

**Fix.** While its piece is open, a frame can be given another time by [a revision](../telemetry/positions-were-matched-too-soon.md) (`archiver/retime.go`). The first guess is made as before, so a kill costs no more than it did.

- A source with no timestamps that falls behind its pace, overtakes it, and then keeps the same pace again for 3 s, had a queue. Those frames are spaced evenly (`untimed.go`). The pace is measured on both sides, since one that is found in a backlog is wrong.
- At a connection's start there is no earlier pace. The bound is then that no picture is from before the call to a web server, or any other source's first byte.
- A lone frame is moved to its arrival once the next two have come as slowly.
- A counted picture that went on unsettled is moved when its next timestamp comes.

A piece stays open for up to 30 s while any of that may yet happen. On the real programs, the worst error fell from 2.0 s to 0.1 s on a thin link, and from 4.8 s to 0.01 s after a decoder had hung at its start.

**A fault of the fix,** found by an independent test of it. A camera that took 3 s to start, and then fell from 30 pictures a second to 15, passed for a backlog and was dated 2.9 s early.
So a quick stretch at a rate that cameras have is left as it came, unless it makes up exactly for what an earlier pace owed, and no silence began that: `TestACameraThatIsSlowToStartAndThenLowersItsRateHadNoBacklog`.

**A backlog and then a stall, in the first six seconds,** gave an independent test false holes and times 8 s out. The rate had been measured in the rushes, as 116 a second.
Steps quicker than any camera's now do not count toward it (`TestRushesInTheFirstSecondsAreNoPartOfTheRate`), and five frames are never too few to show a pace (`TestARateThatABacklogHasRaisedMakesNoHoles`).
One run of two was then within 0.12 s. The other was still 4.7 s out, presumably since a busy machine decoded the rushes no faster than a camera films. That [was mended later](untimed-sources-in-bursts.md).

**Tests.** Those of `camera/counted_clip_test.go`, and `TestACountedPictureKeepsItsTimeThoughTheNextTimestampIsLongInComing`. Each goes through an Archiver and a clip.

**Cost.** Such a piece reaches the store up to 20 s later. Played alone, or served by a relay of an earlier version, it has the first guesses.

## What no rule can mend

Each pair sends the same bytes at the same times, so a rule that is right for one is wrong for the other.

| One | The other | What is said |
|---|---|---|
| A camera with no timestamps whose link carries half its pictures for good, and queues the rest | One that halves its rate, and films the same scenes at half the speed | The times of arrival, with the basis `arrival` |
| An opening backlog with no timestamps that drains at just a rate that cameras have | A camera that is slow to start, and lowers that rate | The times of arrival |
| A queue between two stretches of one pace | A camera that slows, and then speeds up by just as much | The queue's times, as the likelier, and in `late_ms` how far the two differ |
| A first queue that drains at 1.06 times real time until the connection ends | A camera whose clock is 6% fast | The times of arrival, and in `late_ms` how far the two differ |
| A camera that counts its frames, and pauses for 3 s | One whose link grows a standing queue of 3 s | The timestamps' times, and in `late_ms` the 3 s by which they may be early |

A queue that does end, but after more than 30 s, could be told. Its first pieces are by then finished and perhaps uploaded, and those never change.
