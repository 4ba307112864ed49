# Packets that were missing from RTSP over TCP were not noticed

Found by a tester.

**How it showed.** A server left 0.3 s of RTP out, as servers do for a client that was slow. Viewers were then shown about 245 garbled frames, or a view 3.8 s old, as live.

**The cause.** We go by ffmpeg's word of missed packets, which comes from its reordering queue. Over TCP it has none.

**The fix.** A pulled source is given a queue of two. The tap gives the packets numbers of its own, which skip just where some are missing (`tap/numbering.go`). The tester's four cases then had no garbled, old or late frame.

**The test.** `TestPacketsThatAnRTSPServerLeavesOutAreALoss` and `TestRTPOverTCPSkipsANumberJustWherePacketsAreMissing`.

**The cost.** After such a gap the source is dark until its next keyframe. So is one whose server passes on its own source's restart. Ages were the same as before.

**A tester of the fix** broke its first form, which passed the server's numbers on. A server that counts its sound with its video, or sends other data or reports on the video's channel, went dark though it lost nothing. And after a small step back ffmpeg dropped good packets with no word, so that an old view was shown for 3.6 s.
Now only the video's own gaps count, a step back is one, and numbers that are left out before a fifth of the frames are a habit and no loss (`TestNumbersThatAreLeftOutBeforeEveryFrameAreNoLoss`). Behind such a server the loss of a few packets between two frames is not noticed by these numbers.

They also showed that RTSP which is pushed over TCP still gave 180 garbled frames. It can have no queue of two, since its transport is not known yet, and that would take UDP's reordering for loss. So the tap withholds the rest of that frame and the next, which leaves a gap in the timestamps (`TestALossInAPushedStreamLeavesAGapInItsTimestamps`), and no picture is sent for half a second, which covers the torn one. That last rule was checked only with real processes.

**A second tester** found that two swapped packets now counted as losses, and that a server which began to lose often passed for one with a habit. A swap is now passed on as one, and a server that has numbered 32 frames in a row truly is never forgiven (`TestAServerThatHasNumberedTrulyIsNotForgivenFrequentLosses`). Their cases then had no gap for the swap, and no old or garbled frame for the losses.

**What is left.** A server that loses so from its first second, and one whose shared count begins late, cannot be told from their opposites by their numbers. `TestAServersHabitIsToldFromItsLosses` is expected to fail. The second is new with this fix, and is dark where the first would be wrong. So is a server whose packets are often out of order by more than one place.

**A packet that comes twice.** A tester's server repeated one each second, and was dark as "not running in real time". That no longer happens, now that the tap drops a repeat: with H.264 and with H.265 the same case had no gap, and no late or garbled frame.
`TestRTPOverTCPSkipsANumberJustWherePacketsAreMissing` has such a repeat.
