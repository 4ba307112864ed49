# Frames with no timestamps were misdated, or hung up on

**Found by:** an independent test of recording, with MJPEG by HTTP.

**How it showed.** After a pause of 3 s, 79 frames were dated inside it. When the link carried half the rate for 6 s, the agent hung up, and 142 of 600 frames were lost.

**Cause.** The live picture's count of frames was the recording's too, and giving that count up meant hanging up.

**Fix.** A frame that is behind the count waits 0.4 s for those after it. If they are catching up, all keep to the count. Otherwise they are dated by their arrivals (`counted.go`). While recording, a camera that is back at its own pace is not hung up on, and a slow one has 30 s.

**The first fix** took a lone frame in a stall, or catching up at under 1.25 times, for a pause. An independent test of it found frames 1.9 s late. A lone frame now decides nothing, and 1.11 times is enough.

The same test found Y4M dated 1.7 s early when it came faster than its header said. It has no timestamps either, and is now dated so (`TestRawVideoIsNotDatedByTheRateInItsHeader`). [True timestamps that run so fast](timestamps-that-ran-fast.md) were mended later.

**Not fixed.** While a link is too thin, its frames come just as those of a camera that has slowed. They differ only when the queue drains, and to hold them until then would let a kill lose them. In the case above they are up to 2.8 s late. Nor does it help to see that the link is full: a server that queues and one that skips to its newest picture then send the same bytes at the same times, and counting would date the second's frames early with no bound. Only a format whose written frames can be dated again would mend it. That was not built.

**Tests.** `TestFramesWithNoTimestampsAreDatedWhenTheyWereTaken`, `TestARecordedCameraWhoseLinkIsThinIsNotHungUpOn`. `TestFramesWithNoTimestampsKeepTheirTimesOnALinkThatIsTooThin` is expected to fail.

**Cost.** A recorded camera that slows for good is dark for up to 30 s.

That format [was built later](written-frames-are-dated-again.md).
