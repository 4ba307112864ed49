# The leads of recording that were left

Independent tests of recording, of specifications and of plain use listed leads that they had not run. These are those that suggest a loss or a wrong time.

| Lead | Outcome |
|---|---|
| A step of the agent's clock; a loss of power; a hung disk | Held in `TestAStepOfTheWallClockLosesAndOverwritesNothing`, `TestALossOfPowerAtAnyMomentCostsUnderASecond` and `TestAFullOrStalledDiskMakesNoFrameWait`. No real clock or power was touched |
| An upload rests for 30 s in mid-request | Held: it is never idle for 5 s (`TestAnUploadThatRestsNeverLeavesItsRequestIdle`) |
| One piece holds up all later uploads | [Fixed](a-store-that-stalls-or-stumbles.md) |
| Recovery waits for room that nothing makes | Held on a disk with no inode left (`TestRecoveryOnADiskWithNoRoomForAFolderWaitsOnlyForTheStore`) |
| A narrow list stretches a hole | [Fixed](a-hole-over-recorded-video.md), as `TestAnOldDiskListsNoHoleOverWhatWasRecordedSince` shows |
| The page on such lists | Steps, clips and a chosen take hold in Firefox (`TestFirefoxShowsEachRecordedFrameUnderItsOwnTime`). [One kind of hole](a-loss-between-pieces-was-not-known.md) and [one of damage](the-page-stopped-at-a-lost-picture.md) stopped it, and are fixed |
| The relay's and the camera's units share a directory | [Fixed](two-units-shared-a-directory.md) |
| `AWS_REGION` calls another host | [Fixed](a-store-was-called-at-another-host.md) |
| Two sensors' KLV is merged | [Fixed](../telemetry/two-sensors-klv-was-merged.md) |
| A piece after a stall does not play alone | [Fixed up to 46 s, and there is no way beyond](a-piece-after-a-stall-did-not-play.md) |
| A gateway waits for a stalled disk | [Fixed](../gateway/a-gateway-waited-for-its-disk.md) |
| A stop drops SRT's buffer; times include its latency | [Fixed](what-srt-holds-at-a-stop.md), and [fixed](srt-recordings-were-dated-late.md) |
| KLV's time has no leap seconds | [Fixed](../telemetry/klv-time-lacked-its-leap-seconds.md) |
| AV1's keyframes | [Fixed](../cameras/av1-keyframes-were-judged-by-their-header.md) |
| A web server passes for a store | [Nothing is deleted until it has been read back](the-last-good-copy-was-deleted.md) |
| A clip over a change of parameter sets | A clip from Baseline into High played and sought rightly in Chromium and Firefox: within 0.4 of 255 of ffmpeg's pictures |
| Pieces in Glacier | Shown against a stand-in. They are rightly listed, and stay on the disk. A clip said that nothing is known, and now says to restore them (`TestPiecesInAnArchiveClassAreListedAndKeptAndTheirClipSaysWhatToDo`) |
| One post has times 47 ms apart | Not seen again. Of three posts beside RTMP, each had one time in the clip, to 1 ms, which was within 8 ms of the truth |
| Firefox steps back a frame off, in intra-refresh with B-frames | Not seen again. With seven settings of x264, each of 590 steps showed the frame that its caption named |
| A DASH source records nothing | So it is with ffmpeg 5.1, at `244ad1e0` too. The source never opens, and the log says so. DASH is no listed source, and the cause was not traced |
