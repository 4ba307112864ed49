# Posted positions went by another date than the recording's

**Found by** an independent test of the clients.
After an MJPEG camera had paused for 8 s, 76 recorded frames had positions of 8 s before, said to be 0.07 s old. After one pause of an RTSP camera that counts its frames, 782 of 840 had. Of 718 frames of HLS, 7 had a position at all.

**Cause.** A post was looked up by the live picture's date, which takes such a pause for a backlog, and gives a source in bursts none. Its age was then read against the recording's own date.

**Fix** (`telemetry/recorded.go`). A frame that has no live date, or only one by a count, is looked up by its recording's. Any other is looked up later by as much as the recording has proved to be a pause.
Where the two dates still differ, either may be wrong. The frame then keeps the earlier one's reading, with the age that the later one gives it. In the three cases no frame was then wrong, and 593 of the 718 had a position.

**Tests.** `TestARecordedFramesReadingIsAsOldAsItsRecordingSays` and `TestTelemetryIsLookedUpByTheTimeThatAFrameIsRecordedWith`.

**A backlog that drains slowly from the start,** found by an independent test of the fix. At 1.3 times real time, 310 of 720 frames had positions from up to 2.9 s after them. Pictures counted as keeping pace after 150 ms, and such a drain takes longer to gain 60 ms.
The wait is now twice as long as the last gain took: `TestNoFrameOfAnOpeningBacklogGetsWhatWasPostedAfterItOnceThatIsSeenToDrain`. The pictures by which a decoder settles count toward that too. The two cases then had no wrong frame. Under about 1.15 times real time, those that are written before the first gain are still wrong.
That left a camera whose timestamps run over 1% fast with no positions at all, as another independent test found. It sends just what such a drain does, so the longer wait now ends after 30 s, as a recording's doubt does.
Until then it has none, and a drain that lasts longer is wrong from then on: `TestACameraWithFastTimestampsHasItsPostsOnceItCannotBeDraining`.

**Cost, and what is left.** Frames that are written before a pause is proved have the position of before it, and say how old that is. Those of an opening rush have none.

Those, and the first 30 s of fast timestamps, were [mended later](positions-were-matched-too-soon.md), with other tests.
