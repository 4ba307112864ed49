# The live encoder decided what was recorded

**Found by:** an independent test of recording, as five faults of `reencoded` sources.

| | Before | After |
|---|--:|--:|
| VP8 in a pipe | 0 of 300 frames | 300 |
| 60 frames a second | 240 of 480 | 480 |
| The source's encoder skips 20 | 191 of 340 | 340, some listed as `loss` |
| Our encoder stalls for 3 s | 284 of 360 | 360 |
| `late_ms` after a stall of 5 s | 0 | 5001 |

**Cause.** The recording was the live top layer. It lacked whatever that left out, with exit status 0, and its times were the live picture's running estimate.

**Fix.** It has its own queue and encoder (`reencoder.go`). One picture is inside ffmpeg at a time, and is given to the next if that dies. Frames carry the source's timestamps and arrivals, and are dated as any other. Those for which there is no time are a `loss`, and fail the run.

To keep such a source's packets as they came was weighed. A capture card and raw video have none, so the encoder would be needed all the same.

**Tests.** `TestWhatTheLivePictureLeavesOutIsRecorded`, `TestADeadEncoderCostsTheRecordingNothing`, `TestPicturesThatAnEncoderHasNoTimeForAreCountedAsLost`.

**Cost.** A second encoder of the top layer, and up to 128 MiB. If it hangs, the live picture can wait for it for up to 7 s.

An independent test of the fix had 1080p at 60 a second on one core, which was all but full before. Its viewer then got no frame in 19 s, where it had 530. So while this encoder or the decoder is behind, and for five minutes after, it uses x264's fastest settings at twice the bitrate (`TestAnEncoderThatFallsBehindSpendsBitsInPlaceOfTime`). That gave 35 and 269 frames, with a whole recording. Each new decoder forgot that, though, and the two top encoders still did not fit: of 21 s, the decoder took 7.7, the agent 2.7, and each of them over 5.

So on one core the live top layer now rests meanwhile (`cramped.go`). The viewer then got 280 and 471 frames, of the middle layer, and the recording was whole. To keep half the frames, as before, would lose them for good. `TestOneCoreThatCannotEncodeTheTopLayerTwiceKeepsTheLowerOnesLive` shows it. A mere backlog rests it for a minute too (`TestOneCoreThatRecordsHasItsTopLayerBackOnceItHasCaughtUp`, expected to fail).

That was mended later. If the encoder catches up at over twice real time, half the core is spare, and the rest ends at once. If it then falls behind again within a minute, the rests are as before. The test passes, with the frames' length as a new input: without that it was the very case of the test before it.
