# The leads of recording that were left

Independent tests of recording, of specifications and of plain use listed leads that they had not run. These are those that suggest a loss or a wrong time.

| Lead | Outcome |
|---|---|
| A step of the agent's clock; a loss of power; a hung disk | Held in `TestAStepOfTheWallClockLosesAndOverwritesNothing`, `TestALossOfPowerAtAnyMomentCostsUnderASecond` and `TestAFullOrStalledDiskMakesNoFrameWait`. No real clock or power was touched |
| An upload rests for 30 s in mid-request | By reading, it never falls under 8 kbps |
| One piece holds up all later uploads | [Fixed](a-store-that-stalls-or-stumbles.md) |
| Recovery waits for room that nothing makes; a narrow list stretches a hole | By reading, deleting begins though recovery fails, and [a list looks back to a gap's start](a-hole-over-recorded-video.md) |
| A gateway waits for a stalled disk | [Fixed](a-gateway-waited-for-its-disk.md) |
| A stop drops SRT's buffer; times include its latency | [Fixed](what-srt-holds-at-a-stop.md), and [fixed](srt-recordings-were-dated-late.md) |
| KLV's time has no leap seconds | [Fixed](klv-time-lacked-its-leap-seconds.md) |
| AV1's keyframes | [Fixed](av1-keyframes-were-judged-by-their-header.md) |
| A web server passes for a store | [Nothing is deleted until it has been read back](the-last-good-copy-was-deleted.md) |
| A clip over a change of parameter sets | A clip from Baseline into High played and sought rightly in Chromium and Firefox: within 0.4 of 255 of ffmpeg's pictures |
| Pieces in Glacier; one post with times 47 ms apart | Not tried |
